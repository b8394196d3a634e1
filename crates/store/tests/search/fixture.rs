//! A store with one index, "index", and builders for its commands.

use bytes::Bytes;
use std::sync::Arc;
use vecgraft_model::*;
use vecgraft_store::{
    Calibrator, ExecuteReads, Maintenance, Planner, SearchContext, Store, StoreOptions,
};
use vecgraft_vectors::StorageConfig;

pub struct Fixture {
    pub store: Arc<Store>,
    pub calibrator: Calibrator,
    /// The log. Entry `n` has the log index `n + 1`.
    pub entries: Vec<(LogIndex, Bytes)>,
    pub planner: Planner,
}

pub fn create_vector_options(algorithm: VectorAlgorithm, dimension: u32) -> VectorOptions {
    VectorOptions {
        algorithm,
        format: VectorFormat {
            element_type: ElementType::Float32,
            dimension,
        },
        metric: Metric::L2,
        target_recall: DEFAULT_TARGET_RECALL,
        m: None,
        ef_construction: None,
        compression: None,
        ef_runtime: None,
    }
}

impl Fixture {
    /// The index has the fields `v` (VECTOR), `t` (TAG), and `n` (NUMERIC) under the alias `number`.
    pub fn new(options: VectorOptions, vector_storage: StorageConfig) -> Self {
        let store_options = StoreOptions {
            shard_count: 5,
            vector_storage,
            memory_limit_bytes: u64::MAX,
        };
        let store = Store::create(store_options).unwrap().into();
        let mut fixture = Self {
            store,
            calibrator: Calibrator::default(),
            entries: Vec::new(),
            planner: Planner::new(),
        };
        let fields = [
            ("v", "v", FieldKind::Vector(options)),
            (
                "t",
                "t",
                FieldKind::Tag {
                    separator: b',',
                    is_case_sensitive: false,
                },
            ),
            ("n", "number", FieldKind::Numeric),
        ];
        let fields = fields.map(|(identifier, attribute, kind)| FieldDefinition {
            identifier: identifier.into(),
            attribute: attribute.into(),
            kind,
            options: Default::default(),
        });
        let definition = IndexDefinition {
            name: "index".into(),
            prefixes: vec!["d:".into()],
            fields: fields.into(),
            skips_initial_scan: false,
            options: Default::default(),
        };
        fixture.commit_batch(vec![WriteCommand::CreateIndex(definition.into())], &[]);
        fixture.finish_background_work();
        fixture
    }

    /// Returns the position after the batch.
    pub fn commit_batch(
        &mut self,
        commands: Vec<WriteCommand>,
        maintenance: &[Maintenance],
    ) -> Position {
        let transactions: Vec<_> = commands
            .into_iter()
            .map(|command| vec![DataCommand::Write(command)])
            .collect();
        let batch = self
            .planner
            .plan(&self.store, &transactions, maintenance, 1);
        for reply in batch.results.iter().flat_map(|result| &result.replies) {
            assert!(!matches!(reply, Reply::Error(_)), "{reply:?}");
        }
        let log_index = self.store.get_cursor().log_index + 1;
        let record = batch.record.unwrap_or_default();
        self.store.apply(log_index, &record).unwrap();
        self.entries.push((log_index, record));
        self.store.get_cursor().position
    }

    pub fn commit_writes(&mut self, commands: impl IntoIterator<Item = WriteCommand>) {
        let commands: Vec<_> = commands.into_iter().collect();
        for batch in commands.chunks(1024) {
            self.commit_batch(batch.to_vec(), &[]);
        }
    }

    pub fn finish_background_work(&mut self) {
        while self.planner.has_pending_work(&self.store, 1) {
            self.commit_batch(Vec::new(), &[]);
        }
    }

    /// Runs the calibrator until it has nothing to measure, and commits its results. It must have one.
    #[track_caller]
    pub fn commit_calibration(&mut self) {
        assert!(self.commit_due_calibrations() > 0, "no new calibration");
    }

    /// Like `commit_calibration`, but returns the number of results, which may be 0.
    pub fn commit_due_calibrations(&mut self) -> usize {
        let mut result_count = 0;
        while let Some(step) = self.calibrator.run_step(&self.store) {
            if let Some(change) = step.list_change {
                self.commit_batch(Vec::new(), &[Maintenance::ChangeList(change)]);
            }
            if let Some(calibration) = step.calibration {
                self.commit_batch(Vec::new(), &[Maintenance::Calibration(calibration)]);
                result_count += 1;
            }
        }
        result_count
    }

    pub fn search(&self, request: &SearchRequest) -> Result<SearchResponse, CommandError> {
        let mut response = SearchResponse::default();
        self.store
            .search(request, &mut SearchContext::default(), &mut response)?;
        Ok(response)
    }

    pub fn get_vector_info(&self) -> VectorFieldInfo {
        match self
            .store
            .read(&[ReadCommand::IndexInfo {
                index_name: "index".into(),
            }])
            .replies
            .remove(0)
        {
            Reply::IndexInfo(mut info) => info.vector_fields.remove(0),
            reply => panic!("unexpected reply {reply:?}"),
        }
    }
}

pub fn encode_vector(values: &[f32]) -> Bytes {
    values
        .iter()
        .flat_map(|value| value.to_le_bytes())
        .collect()
}

pub fn create_write(
    key: &str,
    fields: impl IntoIterator<Item = (&'static str, Bytes)>,
) -> WriteCommand {
    let fields = fields
        .into_iter()
        .map(|(name, value)| (name.into(), value))
        .collect();
    WriteCommand::HashSet {
        key: key.to_owned().into(),
        fields,
        replies_ok: false,
    }
}

pub fn create_delete(key: &str) -> WriteCommand {
    WriteCommand::Delete {
        keys: vec![key.to_owned().into()],
    }
}

pub fn create_request(filter: Filter) -> SearchRequest {
    SearchRequest {
        index_name: "index".into(),
        filter,
        knn: None,
        projection: Projection::AllFields,
        timeout: None,
        scoring: Default::default(),
        sort_order: None,
        offset: 0,
        limit: 10,
    }
}

/// The distance is named `score`.
pub fn create_knn_request(
    filter: Filter,
    vector: &[f32],
    neighbor_count: usize,
    ef_runtime: Option<u32>,
) -> SearchRequest {
    let knn = KnnClause {
        attribute: "v".into(),
        neighbor_count,
        vector: encode_vector(vector),
        score_field: Some("score".into()),
        ef_runtime,
        epsilon: 0.0,
    };
    SearchRequest {
        knn: Some(knn),
        limit: neighbor_count,
        ..create_request(filter)
    }
}

pub fn list_keys(response: &SearchResponse) -> Vec<String> {
    (0..response.get_hit_count())
        .map(|index| String::from_utf8_lossy(response.get_key(index)).into())
        .collect()
}
