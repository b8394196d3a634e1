//! Runs the steps of a pipeline on rows that arrive one at a time, without a lock.
//!
//! A row is one value for each slot. It passes the steps until a `GROUPBY` or a `SORTBY` keeps it, and
//! those yield their own rows once the input has ended.

use super::ScoreNames;
use super::arrange::RowSorter;
use super::batches::{GroupFinder, RowBatch, SlotColumn};
use super::expression::BoundExpression;
use super::functions::is_truthy;
use super::groups::GroupTable;
use super::memory::PipelineMemory;
use super::properties::{Input, Properties};
use bytes::Bytes;
use smallvec::SmallVec;
use std::borrow::Cow;
use std::ops::Range;
use vecgraft_filter::visit_terms;
use vecgraft_model::*;
use vecgraft_state::cancellation::check_cancellation;
use vecgraft_state::reply_budget::reserve_read_bytes;

enum Step {
    Apply {
        expression: BoundExpression,
        slot_index: usize,
    },
    Filter(BoundExpression),
    /// Has one group for each tag of the only slot.
    GroupTags(FieldKind, GroupTable),
    Limit(Range<usize>),
    Sort(RowSorter),
    Group(GroupTable),
}

/// What a search may leave out, because the pipeline would discard it.
pub(super) struct HitLimit {
    pub sort_order: Option<SortOrder>,
    pub hit_count: usize,
}

pub(crate) struct PipelineRun<'a> {
    definition: &'a IndexDefinition,
    /// Each step with the number of rows that it has received.
    steps: Vec<(Step, u64)>,
    pub(super) inputs: Vec<Input>,
    /// With `LOAD *`, the slot of a list of all names and values of the hash.
    all_fields_slot_index: Option<usize>,
    loads_all_fields: bool,
    /// The slots that no row exceeds.
    slot_count: usize,
    output_names: Vec<Bytes>,
    output: RowWriter,
    memory: PipelineMemory,
}

fn bind_step(step: &PipelineStep, properties: &mut Properties) -> Result<Step, CommandError> {
    let mut bind_property = |name: &Bytes| properties.bind_property(name);
    Ok(match step {
        PipelineStep::Apply { expression, alias } => Step::Apply {
            expression: BoundExpression::bind_expression(expression, &mut bind_property)?,
            slot_index: properties.bind_alias(alias),
        },
        PipelineStep::Filter(expression) => Step::Filter(BoundExpression::bind_expression(
            expression,
            &mut bind_property,
        )?),
        PipelineStep::Arrange { sort_orders, page } if sort_orders.is_empty() => {
            Step::Limit(page.clone())
        }
        PipelineStep::Arrange { sort_orders, page } => {
            let orders = (sort_orders.iter())
                .map(|order| Ok((bind_property(&order.attribute)?, order.is_descending)));
            Step::Sort(RowSorter::new(
                orders.collect::<Result<_, CommandError>>()?,
                page.clone(),
            ))
        }
        PipelineStep::Group {
            properties: key_names,
            reducers,
        } => {
            let mut bind_all = |names: &[Bytes]| {
                names
                    .iter()
                    .map(&mut bind_property)
                    .collect::<Result<Vec<_>, _>>()
            };
            let key_slot_indexes = bind_all(key_names)?;
            let functions = (reducers.iter())
                .map(|reducer| Ok((reducer.function, bind_all(&reducer.properties)?)));
            let table = GroupTable::new(
                key_slot_indexes,
                functions.collect::<Result<_, CommandError>>()?,
            );
            let aliases = reducers.iter().map(|reducer| &reducer.alias);
            properties.replace_names(key_names.iter().chain(aliases).cloned().collect());
            Step::Group(table)
        }
    })
}

impl<'a> PipelineRun<'a> {
    pub fn bind_pipeline(
        pipeline: &Pipeline,
        definition: &'a IndexDefinition,
        score_names: &ScoreNames,
    ) -> Result<Self, CommandError> {
        let mut properties = Properties::new(pipeline, definition, score_names);
        let (mut steps, mut slot_count) = (Vec::new(), properties.names.len());
        for step in &pipeline.steps {
            steps.push((bind_step(step, &mut properties)?, 0));
            slot_count = slot_count
                .max(properties.names.len())
                .max(properties.hit_slot_count.unwrap_or(0));
        }
        let has_groups = properties.hit_slot_count.is_some();
        properties
            .inputs
            .retain(|input| input.is_used || !has_groups);
        for input in properties
            .inputs
            .iter()
            .filter(|input| input.field_index.is_some())
        {
            // It fails for a field whose column is incomplete.
            vecgraft_filter::find_field_index(definition, &input.source_name)?;
        }
        let loads_all_fields = pipeline.loads_all_fields && !has_groups;
        Ok(Self {
            definition,
            steps,
            inputs: properties.inputs,
            all_fields_slot_index: loads_all_fields.then_some(slot_count),
            loads_all_fields,
            slot_count: slot_count + usize::from(loads_all_fields),
            output_names: properties.names,
            output: RowWriter::default(),
            memory: PipelineMemory::default(),
        })
    }

    /// Makes the first step, which groups by a field of `kind` alone, group by each of its tags.
    pub(super) fn group_by_tags(&mut self, kind: FieldKind) {
        self.steps[0].0 = Step::GroupTags(kind, GroupTable::new(vec![0], Vec::new()));
    }

    /// Returns the fields that the hits of `collect_hits` must have.
    pub fn get_projection(&self) -> Projection {
        let create_field = |input: &Input| ReturnField {
            name: input.source_name.clone(),
            alias: None,
        };
        match self.loads_all_fields {
            true => Projection::AllFields,
            false => Projection::Fields(self.inputs.iter().map(create_field).collect()),
        }
    }

    /// Returns whether the result is the same for every order of the hits.
    pub(super) fn accepts_unordered_rows(&self) -> bool {
        let mut steps = self.steps.iter().map(|(step, _)| step);
        let first_step = steps.find(|step| !matches!(step, Step::Apply { .. } | Step::Filter(_)));
        matches!(first_step, Some(Step::Group(table) | Step::GroupTags(_, table)) if !table.needs_ordered_rows())
    }

    pub(super) fn find_hit_limit(&self, search: &SearchRequest) -> Option<HitLimit> {
        let (sort_order, hit_count) = match &self.steps.first()?.0 {
            Step::Limit(page) => (None, page.end),
            Step::Sort(RowSorter { orders, page, .. }) => {
                let &[(slot_index, is_descending)] = &orders[..] else {
                    return None;
                };
                let is_score = |input: &Input| {
                    input.slot_index == slot_index && input.source_name == SCORE_FIELD
                };
                if search.scoring.usage == ScoreUse::Field && self.inputs.iter().any(is_score) {
                    return (is_descending && !search.has_vector_clause()).then_some(HitLimit {
                        sort_order: None,
                        hit_count: page.end,
                    });
                }
                // A sorted search orders ties by key, and the step keeps their order by distance or score.
                if search.has_vector_clause() || search.scoring.usage != ScoreUse::None {
                    return None;
                }
                let is_indexed_number = |input: &&Input| {
                    input.slot_index == slot_index
                        && input.is_numeric
                        && input.field_index.is_some()
                };
                let attribute = self
                    .inputs
                    .iter()
                    .find(is_indexed_number)?
                    .source_name
                    .clone();
                (
                    Some(SortOrder {
                        attribute,
                        is_descending,
                    }),
                    page.end,
                )
            }
            _ => return None,
        };
        Some(HitLimit {
            sort_order,
            hit_count,
        })
    }

    /// Accounts for the hits that follow those of `find_hit_limit`.
    pub(super) fn skip_hits(&mut self, hit_count: u64) {
        self.steps[0].1 += hit_count;
    }

    pub(super) fn create_row(&self) -> Vec<Value> {
        vec![Value::Missing; self.slot_count]
    }

    /// Adds the next hits, in their order.
    pub fn collect_hits(&mut self, hits: &SearchResponse) -> Result<(), CommandError> {
        let mut row = self.create_row();
        for hit_index in 0..hits.get_hit_count() {
            check_cancellation()?;
            for input in &self.inputs {
                let name = (input.field_index.filter(|_| self.loads_all_fields))
                    .map_or(&input.source_name, |index| {
                        &self.definition.fields[index].identifier
                    });
                let value = match input.source_name == KEY_FIELD {
                    true => Some(hits.get_key(hit_index)),
                    false => (hits.get_fields(hit_index).find(|(own, _)| own == name))
                        .map(|(_, value)| value),
                };
                reserve_read_bytes(value.map_or(0, <[u8]>::len))?;
                row[input.slot_index] = self.memory.add_row_value(input.parse_value(value))?;
            }
            if let Some(slot_index) = self.all_fields_slot_index {
                reserve_read_bytes(hits.get_fields(hit_index).map(|field| field.1.len()).sum())?;
                let texts = hits
                    .get_fields(hit_index)
                    .filter(|(name, _)| *name != KEY_FIELD)
                    .flat_map(|(name, value)| [name, value]);
                let list = Value::List(texts.map(Value::copy_text).collect());
                row[slot_index] = self.memory.add_row_value(list)?;
            }
            self.push_rows(0, &mut row, 1)?;
        }
        Ok(())
    }

    /// Passes `row_count` copies of `row` to a step. Several need `accepts_unordered_rows`.
    #[inline]
    pub(super) fn push_rows(
        &mut self,
        step_index: usize,
        row: &mut [Value],
        row_count: u64,
    ) -> Result<(), CommandError> {
        let result = self.run_steps(step_index, row, row_count);
        self.memory.end_row();
        result
    }

    #[inline]
    fn run_steps(
        &mut self,
        step_index: usize,
        row: &mut [Value],
        row_count: u64,
    ) -> Result<(), CommandError> {
        for (step, received_count) in &mut self.steps[step_index..] {
            *received_count += row_count;
            match step {
                Step::Apply {
                    expression,
                    slot_index,
                } => row[*slot_index] = expression.evaluate_row(row, &mut self.memory)?,
                Step::Filter(expression)
                    if is_truthy(&expression.evaluate_row(row, &mut self.memory)?) => {}
                Step::GroupTags(kind, table) => {
                    let mut result = Ok(());
                    if let Value::Text(text) = &row[0] {
                        visit_terms(kind, text, |tag| {
                            if result.is_ok() {
                                result =
                                    table.add_rows(&[Value::copy_text(tag)], 1, &mut self.memory);
                            }
                        });
                    }
                    return result;
                }
                Step::Limit(page) if page.contains(&(*received_count as usize - 1)) => {}
                Step::Filter(_) | Step::Limit(_) => return Ok(()),
                Step::Sort(sorter) => return sorter.add_row(row, &mut self.memory),
                Step::Group(table) => return table.add_rows(row, row_count, &mut self.memory),
            }
        }
        self.write_row(row)
    }

    /// Like `push_rows` for each row of `batch`, which needs `accepts_unordered_rows`. Returns false, and
    /// adds no row, if a step does not compute with numbers.
    pub(super) fn push_batch(
        &mut self,
        mut batch: RowBatch,
        finder: &mut GroupFinder,
    ) -> Result<bool, CommandError> {
        for (step, _) in &mut self.steps {
            let (expression, slot_index) = match step {
                Step::Apply {
                    expression,
                    slot_index,
                } => (expression, Some(*slot_index)),
                Step::Filter(expression) => (expression, None),
                Step::Group(table) => return finder.add_batch(table, &batch, &mut self.memory),
                Step::GroupTags(..) | Step::Limit(_) | Step::Sort(_) => break,
            };
            match (
                batch.evaluate_expression(expression).map(Cow::into_owned),
                slot_index,
            ) {
                (None, _) => break,
                (Some(numbers), Some(slot_index)) => {
                    batch.columns[slot_index] = SlotColumn::Numbers(numbers)
                }
                (Some(numbers), None) => {
                    batch.retain_rows(&Vec::from_iter(numbers.iter().map(|&number| number != 0.0)))
                }
            }
        }
        Ok(false)
    }

    fn write_row(&mut self, row: &[Value]) -> Result<(), CommandError> {
        let mut fields: SmallVec<[_; 8]> =
            (self.output_names.iter().map(|name| &name[..]).zip(row))
                .filter(|(_, value)| !matches!(value, Value::Missing))
                .collect();
        let texts = self
            .all_fields_slot_index
            .map_or(&[][..], |index| row[index].list_elements());
        for pair in texts.chunks(2) {
            if let [Value::Text(name), value] = pair
                && !self.output_names.contains(name)
            {
                fields.push((name, value));
            }
        }
        // Values can share their memory, so the row must fit before it is written.
        let (old_bytes, row_bytes) = (
            self.output.get_byte_count(),
            row.iter().map(Value::count_bytes).sum(),
        );
        self.memory.add_bytes(row_bytes)?;
        self.output.push_row(&fields);
        self.memory.remove_bytes(row_bytes);
        self.memory
            .add_bytes(self.output.get_byte_count() - old_bytes)
    }

    /// Ends the input, and returns the result.
    pub fn finish_rows(mut self, position: Position) -> Result<AggregateResponse, CommandError> {
        // The rows that the last `LIMIT` or `MAX` has removed, unless a `GROUPBY` or `FILTER` follows it.
        let mut removed_count = 0;
        for step_index in 0..self.steps.len() {
            let (step, received_count) = &mut self.steps[step_index];
            let count_removed = |page: &Range<usize>| {
                *received_count
                    - ((*received_count).min(page.end as u64)).saturating_sub(page.start as u64)
            };
            let rows: Box<dyn Iterator<Item = Vec<Value>>>;
            (removed_count, rows) = match std::mem::replace(step, Step::Limit(0..0)) {
                Step::Apply { .. } => continue,
                Step::Filter(_) => (0, Box::new(std::iter::empty()) as _),
                Step::Limit(page) => (
                    count_removed(&page),
                    Box::new(std::iter::empty()) as Box<dyn Iterator<Item = _>>,
                ),
                Step::Sort(sorter) => (
                    count_removed(&sorter.page),
                    Box::new(sorter.into_rows()) as _,
                ),
                Step::Group(table) | Step::GroupTags(_, table) => {
                    (0, Box::new(table.into_rows()) as _)
                }
            };
            for mut row in rows {
                check_cancellation()?;
                row.resize(self.slot_count, Value::Missing);
                self.push_rows(step_index + 1, &mut row, 1)?;
            }
        }
        let total_count = self.output.get_row_count() as u64 + removed_count;
        Ok(self.output.into_response(position, total_count))
    }
}
