//! `FT.HYBRID`: a vector search and a text search at one position, whose fused hits feed a pipeline.

use crate::aggregation::{PipelineRun, ScoreNames};
use crate::order::encode_distance;
use crate::projection::ScoreColumn;
use crate::resolve::Proposal;
use crate::{Collector, Hit, Interruption, Search, SearchContext, search_at_pin};
use hashbrown::HashMap;
use std::time::Instant;
use vecgraft_model::*;
use vecgraft_state::Store;
use vecgraft_state::keyspace::DocumentId;
use vecgraft_state::pin::{Pin, ReadError};
use vecgraft_state::pinned_index::PinnedIndex;
use vecgraft_state::reply_budget::reserve_read_bytes;

/// A hit in its own result, in the fused one, and in the map between them.
const HIT_BYTES: usize = 88;

pub(crate) fn fuse_at_pin(
    store: &Store,
    pin: &mut Pin,
    pinned_indexes: &[PinnedIndex],
    request: &HybridRequest,
    context: &mut SearchContext,
) -> Result<HybridResponse, ReadError> {
    let (start_time, catalog) = (Instant::now(), pin.catalog.clone());
    let index_number = catalog.find_index_number(&request.text_search.index_name)?;
    let mut run = bind_pipeline(request, &catalog.indexes[index_number].definition)?;
    let mut vector_hits = VectorHits::default();
    let vector_search = &request.vector_search;
    search_at_pin(
        store,
        pin,
        pinned_indexes,
        vector_search,
        context,
        &mut vector_hits,
    )?;
    let text_search = SearchRequest {
        projection: run.get_projection(),
        ..request.text_search.clone()
    };
    let mut fused_hits = FusedHits {
        request,
        vector_hits: vector_hits.0,
        response: SearchResponse::default(),
    };
    search_at_pin(store, pin, &[], &text_search, context, &mut fused_hits)?;
    run.collect_hits(&fused_hits.response)?;
    Ok(HybridResponse {
        rows: run.finish_rows(pin.position)?,
        execution_time: start_time.elapsed(),
    })
}

/// Without `LOAD` a row has the key and the score. With it, a row has that score only if it is named.
fn bind_pipeline<'a>(
    request: &HybridRequest,
    definition: &'a IndexDefinition,
) -> Result<PipelineRun<'a>, CommandError> {
    let names = [
        &request.text_score_name,
        &request.vector_score_name,
        &request.fused_score_name,
    ];
    let mut score_names = ScoreNames::default();
    for name in names.into_iter().flatten() {
        let is_field = |field: &FieldDefinition| field.attribute == name;
        let is_reserved = name == KEY_FIELD || name == SCORE_FIELD;
        if is_reserved
            || score_names.yielded.contains(name)
            || definition.fields.iter().any(is_field)
        {
            return Err(CommandError::Invalid(format!(
                "YIELD_SCORE_AS {} already names a score, the key or a field of the schema",
                quote_bytes(name)
            )));
        }
        score_names.yielded.push(name.clone());
    }
    let mut pipeline = request.pipeline.clone();
    let has_load = pipeline.loads_all_fields || !pipeline.loaded_fields.is_empty();
    if !has_load {
        let name = KEY_FIELD.into();
        (pipeline.loaded_fields).push(ReturnField { name, alias: None });
    }
    let yields_score = pipeline.loads_all_fields
        || (pipeline.loaded_fields.iter()).any(|field| field.name == SCORE_FIELD)
        || !has_load && request.fused_score_name.is_none();
    if !yields_score
        && let Ok(run) = PipelineRun::bind_pipeline(&pipeline, definition, &score_names)
    {
        return Ok(run);
    }
    score_names.yielded.push(SCORE_FIELD.into());
    PipelineRun::bind_pipeline(&pipeline, definition, &score_names)
}

/// The nearest documents in order, each with a similarity that is 1 at distance 0.
#[derive(Default)]
struct VectorHits(Vec<(DocumentId, f64)>);

impl Collector for VectorHits {
    fn collect_matches(
        &mut self,
        search: &mut Search,
        proposal: Proposal,
    ) -> Result<(), Interruption> {
        let (page, _) = search.order_hits(proposal)?;
        let mut hits = search.context.hits.clone();
        if let Some(range) = search.ranges.first() {
            hits = Vec::from_iter(hits.drain(page.clone()).map(|hit| Hit {
                distance: range.distances[&hit.document_id],
                ..hit
            }));
        } else if (hits.windows(2)).any(|pair| pair[0].distance == pair[1].distance) {
            // Equal distances are ordered like equal text scores. Among slots, the order by key stays.
            let last_rank = hits[page.clone()]
                .last()
                .map(|hit| encode_distance(hit.distance));
            hits.retain(|hit| Some(encode_distance(hit.distance)) <= last_rank);
            let mut entries = Vec::from_iter(search.locate_hits(&hits)?.into_iter().zip(hits));
            entries.sort_by_key(|(address, hit)| {
                let node = address.get_node().map_or(u64::MAX, |node| node.0.into());
                (encode_distance(hit.distance), node)
            });
            hits = Vec::from_iter(entries.into_iter().map(|(_, hit)| hit));
        }
        let clause = &search.plan.clauses[0];
        self.0 = Vec::from_iter(hits[..page.len()].iter().map(|hit| {
            let distance = f64::from(clause.compute_score(hit.distance));
            let similarity = match clause.table.options.metric {
                Metric::L2 => 1.0 / (1.0 + distance),
                Metric::InnerProduct | Metric::Cosine => 1.0 - distance / 2.0,
            };
            (hit.document_id, similarity)
        }));
        Ok(())
    }
}

struct FusedHits<'a> {
    request: &'a HybridRequest,
    vector_hits: Vec<(DocumentId, f64)>,
    response: SearchResponse,
}

#[derive(Clone, Copy)]
struct FusedHit {
    document_id: DocumentId,
    score: f64,
    /// Those of the vector search and of the text search.
    own_scores: [Option<f64>; 2],
}

impl FusedHits<'_> {
    /// Of equal scores, the hits of the vector search come first, and each result keeps its order.
    fn fuse_results(&self, text_hits: &[(DocumentId, f64)]) -> Vec<FusedHit> {
        let (mut hits, mut indexes) = (Vec::new(), HashMap::new());
        for (result_index, result) in [&self.vector_hits, text_hits].into_iter().enumerate() {
            for (&(document_id, own_score), rank) in result.iter().zip(1_u32..) {
                let index = *indexes.entry(document_id).or_insert_with(|| {
                    hits.push(FusedHit {
                        document_id,
                        score: 0.0,
                        own_scores: [None; 2],
                    });
                    hits.len() - 1
                });
                hits[index].own_scores[result_index] = Some(own_score);
                hits[index].score += match self.request.fusion {
                    Fusion::ReciprocalRank { constant } => 1.0 / (constant + f64::from(rank)),
                    Fusion::Linear {
                        text_weight,
                        vector_weight,
                    } => [vector_weight, text_weight][result_index] * own_score,
                };
            }
        }
        hits.sort_by(|left, right| right.score.total_cmp(&left.score));
        hits
    }
}

impl Collector for FusedHits<'_> {
    fn needs_matches(&self) -> bool {
        false
    }

    fn collect_matches(&mut self, search: &mut Search, _: Proposal) -> Result<(), Interruption> {
        let scores = search.rank_matches(None, 0..search.request.limit)?;
        reserve_read_bytes(HIT_BYTES * (scores.len() + self.vector_hits.len()))?;
        let document_ids = search.context.hits.iter().map(|hit| hit.document_id);
        let hits = self.fuse_results(&Vec::from_iter(document_ids.zip(scores)));
        search.context.hits.clear();
        (search.context.hits).extend(
            hits.iter()
                .map(|hit| Hit::from_document_id(hit.document_id)),
        );
        let get_fused_score: fn(&FusedHit) -> _ = |hit| Some(hit.score);
        let columns = [
            (
                self.request.vector_score_name.as_deref(),
                (|hit| hit.own_scores[0]) as fn(&FusedHit) -> _,
            ),
            (self.request.text_score_name.as_deref(), |hit| {
                hit.own_scores[1]
            }),
            (self.request.fused_score_name.as_deref(), get_fused_score),
            (Some(SCORE_FIELD), get_fused_score),
        ];
        let columns = Vec::from_iter(columns.into_iter().filter_map(|(name, get_score)| {
            Some(ScoreColumn {
                name: name?,
                scores: hits.iter().map(get_score).collect(),
            })
        }));
        Ok(search.write_hits(0..hits.len(), &columns, &mut self.response)?)
    }
}
