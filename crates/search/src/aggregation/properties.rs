//! Assigns the properties of a pipeline's rows to slots.

use bytes::Bytes;
use vecgraft_filter::parse_numeric;
use vecgraft_model::*;

/// The names of the numbers that each hit carries beside its hash fields.
#[derive(Default)]
pub(crate) struct ScoreNames {
    /// Every row has these.
    pub yielded: Vec<Bytes>,
    /// A row has these only if the pipeline loads them.
    pub loadable: Vec<Bytes>,
}

/// A slot that is filled from the hit.
pub(super) struct Input {
    pub slot_index: usize,
    /// What `RETURN` would name to get it.
    pub source_name: Bytes,
    /// Its index in the schema.
    pub field_index: Option<usize>,
    pub is_numeric: bool,
    /// Whether a step or the reply reads it.
    pub is_used: bool,
}

impl Input {
    pub fn parse_value(&self, value: Option<&[u8]>) -> Value {
        let number = value.filter(|_| self.is_numeric).and_then(parse_numeric);
        // As in its column, a value that is invalid for an added NUMERIC field is missing.
        let text = value.filter(|_| !self.is_numeric || self.field_index.is_none());
        number.map_or_else(
            || text.map_or(Value::Missing, Value::copy_text),
            Value::Number,
        )
    }
}

/// The properties of the rows at one step.
pub(super) struct Properties<'a> {
    definition: &'a IndexDefinition,
    score_names: &'a ScoreNames,
    loads_all_fields: bool,
    /// By slot index.
    pub names: Vec<Bytes>,
    pub inputs: Vec<Input>,
    /// Set by the first `GROUPBY`, to the number of slots before it.
    pub hit_slot_count: Option<usize>,
}

impl<'a> Properties<'a> {
    pub fn new(
        pipeline: &Pipeline,
        definition: &'a IndexDefinition,
        score_names: &'a ScoreNames,
    ) -> Self {
        let mut properties = Self {
            definition,
            score_names,
            loads_all_fields: pipeline.loads_all_fields,
            names: Vec::new(),
            inputs: Vec::new(),
            hit_slot_count: None,
        };
        let loaded_names = (pipeline.loaded_fields.iter())
            .map(|field| (field.alias.as_ref().unwrap_or(&field.name), &field.name));
        let yielded_names = &score_names.yielded;
        for (name, source_name) in yielded_names.iter().zip(yielded_names).chain(loaded_names) {
            if !properties.names.contains(name) {
                properties.add_input(name, source_name);
            }
        }
        properties
    }

    fn find_field_index(&self, attribute: &[u8]) -> Option<usize> {
        (self.definition.fields.iter())
            .position(|field| field.attribute == attribute)
            .filter(|_| attribute != KEY_FIELD)
    }

    fn add_input(&mut self, name: &Bytes, source_name: &Bytes) {
        let is_score = self.score_names.yielded.contains(source_name)
            || self.score_names.loadable.contains(source_name);
        let field_index = self.find_field_index(source_name).filter(|_| !is_score);
        self.inputs.push(Input {
            slot_index: self.names.len(),
            source_name: source_name.clone(),
            field_index,
            is_numeric: is_score
                || field_index
                    .is_some_and(|index| self.definition.fields[index].kind == FieldKind::Numeric),
            is_used: false,
        });
        self.names.push(name.clone());
    }

    /// Returns the slot that a step reads. A field of the schema and the key need no `LOAD`.
    pub fn bind_property(&mut self, name: &Bytes) -> Result<usize, CommandError> {
        let has_hits = self.hit_slot_count.is_none();
        let is_loadable =
            self.loads_all_fields || name == KEY_FIELD || self.find_field_index(name).is_some();
        if has_hits && is_loadable && !self.names.contains(name) {
            self.add_input(name, name);
        }
        let slot_index = self
            .names
            .iter()
            .position(|own| own == name)
            .ok_or_else(|| {
                let reason = match has_hits {
                    true => "it is neither in the schema nor named by LOAD or APPLY",
                    false => "the last GROUPBY has no such property or reducer",
                };
                CommandError::Invalid(format!("unknown property {}: {reason}", quote_bytes(name)))
            })?;
        (self.inputs.iter_mut())
            .for_each(|input| input.is_used |= has_hits && input.slot_index == slot_index);
        Ok(slot_index)
    }

    /// Returns the slot that an `APPLY` writes.
    pub fn bind_alias(&mut self, alias: &Bytes) -> usize {
        self.names
            .iter()
            .position(|name| name == alias)
            .unwrap_or_else(|| {
                self.names.push(alias.clone());
                self.names.len() - 1
            })
    }

    /// Replaces all properties by those of a `GROUPBY`.
    pub fn replace_names(&mut self, names: Vec<Bytes>) {
        self.hit_slot_count.get_or_insert(self.names.len());
        self.names = names;
    }
}
