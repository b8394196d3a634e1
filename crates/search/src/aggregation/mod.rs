//! `FT.AGGREGATE` and `FT.TAGVALS`: a search at one position, and steps that transform its rows.
//!
//! A first `GROUPBY` over a filter reads columns (`scan`). In every other case the search returns the
//! fields that the steps need, and they run on that copy without a lock.

mod cursors;
mod groups;
mod scan;
mod slice;

pub use cursors::{delete_cursor, read_cursor, remove_idle_cursors};

use crate::order::{SortText, SortValue};
use crate::view::RowLayout;
use crate::{SearchContext, search_at_pin};
use bytes::Bytes;
use groups::GroupTable;
use scan::GroupScan;
use std::collections::BTreeSet;
use std::sync::Arc;
use vecgraft_filter::{find_field_index, parse_numeric_key, visit_terms};
use vecgraft_model::*;
use vecgraft_state::Store;
use vecgraft_state::interruption::check_interruption;
use vecgraft_state::pin::{Pin, ReadError};

/// Rows that are copied from documents. With only their keys, these take about 500 MB.
const MAX_LOADED_ROW_COUNT: usize = 8_000_000;

/// A named value of a row.
#[derive(Clone)]
struct Property {
    name: Bytes,
    /// What `RETURN` would name to get it.
    source_name: Bytes,
    is_numeric: bool,
}

/// The properties that the matches of a search can have.
struct MatchProperties<'a> {
    definition: &'a IndexDefinition,
    projection: &'a Projection,
    score_names: Vec<Bytes>,
}

pub(crate) fn aggregate_at_pin(
    store: &Store,
    pin: &mut Pin,
    request: &AggregateRequest,
    context: &mut SearchContext,
) -> Result<AggregatePage, ReadError> {
    let response = run_steps(store, pin, request, context)?;
    Ok(match request.cursor {
        Some(options) => cursors::open_cursor(response, options)?,
        None => AggregatePage {
            ranks: 0..response.row_indexes.len(),
            response: Arc::new(response),
            cursor_id: None,
        },
    })
}

/// Returns the distinct tags of a field, sorted.
pub(crate) fn list_tags_at_pin(
    store: &Store,
    pin: &mut Pin,
    index_name: &Bytes,
    attribute: &Bytes,
    context: &mut SearchContext,
) -> Result<Vec<Bytes>, ReadError> {
    let definition = &pin.catalog.indexes[pin.catalog.find_index_number(index_name)?].definition;
    let field = definition.fields[find_field_index(definition, attribute)?].clone();
    if !matches!(field.kind, FieldKind::Tag { .. }) {
        let message = format!("field {} is not a TAG field", quote_bytes(attribute));
        return Err(CommandError::Invalid(message).into());
    }
    let grouping = Grouping {
        properties: vec![attribute.clone()],
        reducers: Vec::new(),
    };
    let request = AggregateRequest {
        search: SearchRequest {
            index_name: index_name.clone(),
            projection: Projection::KeysOnly,
            ..SearchRequest::default()
        },
        steps: vec![AggregateStep::Group(grouping)],
        cursor: None,
    };
    let (rows, mut tags) = (
        run_steps(store, pin, &request, context)?.rows,
        BTreeSet::new(),
    );
    for (_, value) in (0..rows.get_hit_count()).flat_map(|row_index| rows.get_fields(row_index)) {
        visit_terms(&field, value, |tag| {
            if !tags.contains(tag) {
                tags.insert(Bytes::copy_from_slice(tag));
            }
        });
    }
    Ok(Vec::from_iter(tags))
}

fn run_steps(
    store: &Store,
    pin: &mut Pin,
    request: &AggregateRequest,
    context: &mut SearchContext,
) -> Result<AggregateResponse, ReadError> {
    let catalog = pin.catalog.clone();
    let index = &catalog.indexes[catalog.find_index_number(&request.search.index_name)?];
    let match_properties = MatchProperties::new(&index.definition, &request.search);
    let (mut search, mut steps) = (request.search.clone(), &request.steps[..]);
    let mut response = AggregateResponse::default();
    // `None` until the first grouping.
    let mut group_outputs = None;
    if let Some(AggregateStep::Group(grouping)) = steps.first()
        && search.knn.is_none()
        && let mut table = GroupTable::new(grouping, |name| match_properties.bind_property(name))?
        && (table.keys.iter().chain(&table.inputs)).all(|key| match_properties.is_inline(key))
    {
        (search.projection, search.limit) = (Projection::KeysOnly, 0);
        let matches = search_at_pin(store, pin, &search, context, &mut response.rows)?;
        let shards = store.state.read().keyspace.layout;
        let scan = GroupScan {
            store,
            undo: &mut pin.undo,
            index,
            layout: RowLayout::without_knn(index, shards),
            matches: matches.expect("a search without KNN must select rows"),
        };
        scan.group_matches(&mut table)?;
        group_outputs = Some(response.replace_rows(grouping, table));
        steps = &steps[1..];
    } else {
        (search.projection, search.limit) =
            (match_properties.list_needed_fields(steps)?, usize::MAX);
        if let Some(AggregateStep::Arrange(arrangement)) = steps.first() {
            match_properties.narrow_search(&mut search, arrangement)?;
        }
        if search.limit > MAX_LOADED_ROW_COUNT && search.knn.is_none() {
            check_match_count(store, pin, &search, context)?;
        }
        search_at_pin(store, pin, &search, context, &mut response.rows)?;
        response
            .row_indexes
            .extend(0..response.rows.get_hit_count() as u32);
    }
    for step in steps {
        let bind_property = |name: &[u8]| match &group_outputs {
            Some(outputs) => (outputs
                .iter()
                .find(|output: &&Property| output.name == name)
                .cloned())
            .ok_or_else(|| create_property_error(name, "GROUPBY has no such property or reducer")),
            None => match_properties.bind_property(name),
        };
        match step {
            AggregateStep::Arrange(arrangement) => {
                response.arrange_rows(arrangement, bind_property)?
            }
            AggregateStep::Group(grouping) => {
                let mut table = GroupTable::new(grouping, bind_property)?;
                for &row_index in &response.row_indexes {
                    check_interruption()?;
                    table.add_row(&response.rows, row_index as usize)?;
                }
                group_outputs = Some(response.replace_rows(grouping, table));
            }
        }
    }
    (response.rows.position, response.rows.index_id) = (pin.position, index.id.0);
    Ok(response)
}

/// Counting costs a thousandth of loading.
fn check_match_count(
    store: &Store,
    pin: &mut Pin,
    search: &SearchRequest,
    context: &mut SearchContext,
) -> Result<(), ReadError> {
    let (search, mut response) = (
        SearchRequest {
            limit: 0,
            ..search.clone()
        },
        SearchResponse::default(),
    );
    search_at_pin(store, pin, &search, context, &mut response)?;
    if response.total_count > MAX_LOADED_ROW_COUNT as u64 {
        return Err(ReadError::Failure(CommandError::LimitExceeded(format!(
            "the aggregation would load {} documents: expected at most {MAX_LOADED_ROW_COUNT}; narrow the query or add LIMIT",
            response.total_count
        ))));
    }
    Ok(())
}

trait ApplySteps {
    /// Returns the properties of the new rows.
    fn replace_rows(&mut self, grouping: &Grouping, table: GroupTable) -> Vec<Property>;

    /// The sort is stable. A row that lacks a property comes last in either direction.
    fn arrange_rows(
        &mut self,
        arrangement: &Arrangement,
        bind_property: impl Fn(&[u8]) -> Result<Property, CommandError>,
    ) -> Result<(), CommandError>;
}

impl ApplySteps for AggregateResponse {
    fn replace_rows(&mut self, grouping: &Grouping, table: GroupTable) -> Vec<Property> {
        let outputs = table.list_outputs();
        self.rows = table.into_rows();
        self.row_indexes = Vec::from_iter(0..self.rows.get_hit_count() as u32);
        self.group_properties = grouping.properties.clone();
        outputs
    }

    fn arrange_rows(
        &mut self,
        Arrangement { sort_orders, page }: &Arrangement,
        bind_property: impl Fn(&[u8]) -> Result<Property, CommandError>,
    ) -> Result<(), CommandError> {
        for order in sort_orders.iter().rev() {
            let (property, is_descending) = (bind_property(&order.attribute)?, order.is_descending);
            self.row_indexes.sort_by_cached_key(|&row_index| {
                let value = self.rows.find_field(row_index as usize, &property.name);
                match property.is_numeric {
                    true => SortValue::from_optional_integer(
                        value.and_then(parse_numeric_key),
                        is_descending,
                    ),
                    false => value.map_or(SortValue::Missing, |value| {
                        SortValue::Text(SortText::new(value, is_descending))
                    }),
                }
            });
        }
        self.row_indexes.truncate(page.end);
        self.row_indexes
            .drain(..page.start.min(self.row_indexes.len()));
        Ok(())
    }
}

impl<'a> MatchProperties<'a> {
    fn new(definition: &'a IndexDefinition, search: &'a SearchRequest) -> Self {
        let mut score_names = Vec::from_iter(search.knn.iter().map(|knn| {
            let default_name = || [b"__", &knn.attribute[..], b"_score"].concat().into();
            knn.score_field.clone().unwrap_or_else(default_name)
        }));
        collect_score_names(&search.filter, &mut score_names);
        Self {
            definition,
            projection: &search.projection,
            score_names,
        }
    }

    fn list_loaded_fields(&self) -> &[ReturnField] {
        match self.projection {
            Projection::Fields(fields) => fields,
            Projection::AllFields | Projection::KeysOnly => &[],
        }
    }

    fn find_schema_field(&self, attribute: &[u8]) -> Option<&FieldDefinition> {
        (self.definition.fields.iter()).find(|field| field.attribute == attribute)
    }

    /// A distance, a field of the schema and the key need no `LOAD`.
    fn bind_property(&self, name: &[u8]) -> Result<Property, CommandError> {
        let loaded_field = (self.list_loaded_fields().iter())
            .find(|field| field.alias.as_ref().unwrap_or(&field.name) == name);
        let name = Bytes::copy_from_slice(name);
        let source_name = loaded_field.map_or(&name, |field| &field.name).clone();
        let (field, is_score) = (
            self.find_schema_field(&source_name),
            self.score_names.contains(&source_name),
        );
        let loads_all_fields = *self.projection == Projection::AllFields;
        if loaded_field.is_none()
            && field.is_none()
            && !is_score
            && !loads_all_fields
            && name != KEY_FIELD
        {
            return Err(create_property_error(
                &name,
                "it is neither in the schema nor named by LOAD",
            ));
        }
        Ok(Property {
            // `LOAD *` yields fields under their names in the hash.
            name: (field.filter(|_| loads_all_fields))
                .map_or(name, |field| field.identifier.clone()),
            source_name,
            is_numeric: is_score || field.is_some_and(|field| field.kind == FieldKind::Numeric),
        })
    }

    /// Returns whether the value is stored in the document, unlike a vector, a distance or the key.
    fn is_inline(&self, property: &Property) -> bool {
        let name = &property.source_name;
        match self.find_schema_field(name) {
            Some(field) => !matches!(field.kind, FieldKind::Vector(_)),
            None => name != KEY_FIELD && !self.score_names.contains(name),
        }
    }

    /// Returns the fields that a reply without groups has, or that the steps up to the first grouping read.
    fn list_needed_fields(&self, steps: &[AggregateStep]) -> Result<Projection, CommandError> {
        if *self.projection == Projection::AllFields {
            return Ok(Projection::AllFields);
        }
        let mut names = Vec::from_iter(&self.score_names);
        let mut fields = self.list_loaded_fields().to_vec();
        for step in steps {
            match step {
                AggregateStep::Arrange(arrangement) => {
                    names.extend(arrangement.sort_orders.iter().map(|order| &order.attribute))
                }
                AggregateStep::Group(Grouping {
                    properties,
                    reducers,
                }) => {
                    let inputs = reducers.iter().filter_map(|reducer| reducer.input.as_ref());
                    names.extend(properties.iter().chain(inputs.map(|(_, name)| name)));
                    fields.clear();
                    break;
                }
            }
        }
        for name in names {
            let property = self.bind_property(name)?;
            fields.push(ReturnField {
                name: property.source_name,
                alias: Some(property.name),
            });
        }
        Ok(Projection::Fields(fields))
    }

    /// Makes `search` return only the rows up to the end of the page, if it can produce their order.
    fn narrow_search(
        &self,
        search: &mut SearchRequest,
        arrangement: &Arrangement,
    ) -> Result<(), CommandError> {
        if let [order] = &arrangement.sort_orders[..]
            && let property = self.bind_property(&order.attribute)?
            && self.is_inline(&property)
            && self.find_schema_field(&property.source_name).is_some()
        {
            search.sort_order = Some(SortOrder {
                attribute: property.source_name,
                is_descending: order.is_descending,
            });
        }
        if search.sort_order.is_some() || arrangement.sort_orders.is_empty() {
            search.limit = arrangement.page.end;
        }
        Ok(())
    }
}

fn collect_score_names(filter: &Filter, names: &mut Vec<Bytes>) {
    match filter {
        Filter::And(operands) | Filter::Or(operands) => {
            (operands.iter()).for_each(|operand| collect_score_names(operand, names))
        }
        Filter::VectorRange { score_field, .. } => names.extend(score_field.clone()),
        _ => {}
    }
}

fn create_property_error(name: &[u8], reason: &str) -> CommandError {
    CommandError::Invalid(format!("unknown property {}: {reason}", quote_bytes(name)))
}
