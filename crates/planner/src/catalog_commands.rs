//! The commands that change the catalog. Each takes constant time: whatever it implies for stored
//! documents holds logically at once, and is carried out by the sweep.

use crate::BatchPlan;
use bytes::Bytes;
use std::sync::Arc;
use vecgraft_model::*;
use vecgraft_state::catalog::{
    Catalog, Deletion, IndexEntry, IndexId, TableEntry, have_common_keys,
};

const MAX_INDEX_COUNT: usize = 1024;
const MAX_ALIAS_COUNT: usize = 4096;
/// A table takes 12 or more memory mappings, and Linux allows a process 65,530 by default.
const MAX_TABLE_COUNT: usize = 2048;
/// A record that changes the catalog may carry all of it, and must leave space for documents.
const MAX_CATALOG_BYTES: usize = 32 << 20;

impl BatchPlan<'_> {
    pub(crate) fn edit_catalog(&mut self) -> &mut Catalog {
        self.has_change = true;
        self.overlay.catalog.to_mut()
    }

    /// Call it before the catalog gets `definition`. The record may carry the whole catalog.
    fn charge_catalog(&mut self, definition: &IndexDefinition) {
        self.charge.record_bytes += count_encoded_bytes(definition);
        if !self.changes_indexes() {
            self.charge.record_bytes += count_encoded_bytes(&*self.overlay.catalog);
        }
    }

    /// As in Redis, it drops the indexes too. No key keeps its version.
    pub(crate) fn flush_all(&mut self) -> Reply {
        self.pending_versions.clear();
        if !self.overlay.catalog.indexes.is_empty() || !self.overlay.is_empty() {
            self.overlay.flush_documents();
            (self.entry_charges, self.charge) = Default::default();
            let catalog = self.edit_catalog();
            *catalog = Catalog {
                version: catalog.version + 1,
                swept_version: catalog.version + 1,
                schema_version: catalog.schema_version,
                next_table_id: catalog.next_table_id,
                graph_epoch: catalog.graph_epoch,
                cluster_version: catalog.cluster_version,
                lineage: std::mem::take(&mut catalog.lineage),
                ..Catalog::default()
            };
        }
        Reply::OK
    }

    pub(crate) fn create_index(
        &mut self,
        definition: &IndexDefinition,
    ) -> Result<Reply, CommandError> {
        if self
            .overlay
            .catalog
            .find_index_number(&definition.name)
            .is_ok()
        {
            return Err(CommandError::DuplicateIndex);
        }
        check_limit(
            "index count",
            self.overlay.catalog.indexes.len() + 1,
            MAX_INDEX_COUNT,
        )?;
        check_definition(&self.overlay.catalog, definition, &definition.fields)?;
        self.charge_catalog(definition);
        let catalog = self.edit_catalog();
        catalog.version += 1;
        let create_table = |field: &FieldDefinition| {
            let FieldKind::Vector(options) = &field.kind else {
                return None;
            };
            let id = TableId(catalog.next_table_id);
            catalog.next_table_id += 1;
            catalog.tables.push(TableEntry {
                id,
                options: options.clone(),
                is_indexed: true,
                calibration: None,
            });
            Some(id)
        };
        let table_ids = definition.fields.iter().map(create_table).collect();
        let mut definition = definition.clone();
        let analyzer = &mut definition.options.analyzer;
        *analyzer = analyzer.limit_to_version(catalog.cluster_version);
        catalog.indexes.push(IndexEntry {
            id: IndexId(catalog.version),
            definition: Arc::new(definition),
            table_ids,
        });
        Ok(Reply::OK)
    }

    /// The graphs and their tables stay as they are.
    pub(crate) fn add_fields(
        &mut self,
        index_name: &[u8],
        fields: &[FieldDefinition],
    ) -> Result<Reply, CommandError> {
        let catalog = &self.overlay.catalog;
        let index_number = catalog.find_index_number(index_name)?;
        let mut definition = IndexDefinition::clone(&catalog.indexes[index_number].definition);
        let schema_version = catalog.schema_version + 1;
        definition
            .fields
            .extend(fields.iter().cloned().map(|mut field| {
                (field.options.schema_version, field.options.is_pending) = (schema_version, true);
                field
            }));
        check_definition(catalog, &definition, fields)?;
        let state = self.overlay.state;
        let old_bytes = state.estimate_added_field_bytes(&catalog.indexes[index_number]);
        if self.memory.counts_rollback {
            self.charge.growth_bytes +=
                state.bound_version_4_added_bytes(&catalog.indexes[index_number], fields.len());
        }
        self.charge_catalog(&definition);
        let catalog = self.edit_catalog();
        catalog.schema_version = schema_version;
        let index = &mut catalog.indexes[index_number];
        index.table_ids.resize(definition.fields.len(), None);
        index.definition = Arc::new(definition);
        let added_bytes = state.estimate_added_field_bytes(index) - old_bytes;
        self.charge.growth_bytes += added_bytes;
        Ok(Reply::OK)
    }

    pub(crate) fn drop_index(
        &mut self,
        index_name: &[u8],
        deletes_documents: bool,
    ) -> Result<Reply, CommandError> {
        let index_number = self.overlay.catalog.find_index_number(index_name)?;
        let catalog = self.edit_catalog();
        catalog.version += 1;
        let index = catalog.indexes.remove(index_number);
        catalog
            .aliases
            .retain(|(_, index_id)| *index_id != index.id);
        for table in catalog
            .tables
            .iter_mut()
            .filter(|table| index.table_ids.contains(&Some(table.id)))
        {
            (table.is_indexed, table.calibration) = (false, None);
        }
        if deletes_documents {
            catalog.deletions.push(Deletion {
                index_id: index.id,
                prefixes: index.definition.prefixes.clone(),
                dropped_version: catalog.version,
            });
        }
        Ok(Reply::OK)
    }

    pub(crate) fn set_alias(
        &mut self,
        alias: &Bytes,
        index_name: &[u8],
        may_replace: bool,
    ) -> Result<Reply, CommandError> {
        let catalog = &self.overlay.catalog;
        let find_index = |name: &[u8]| {
            catalog
                .indexes
                .iter()
                .find(|index| index.definition.name == name)
        };
        let index_id = find_index(index_name).ok_or(CommandError::UnknownIndex)?.id;
        if find_index(alias).is_some() {
            return Err(CommandError::Invalid(format!(
                "alias {} is the name of an index",
                quote_bytes(alias)
            )));
        }
        match catalog.aliases.iter().position(|(name, _)| name == alias) {
            Some(_) if !may_replace => {
                return Err(CommandError::Invalid("Alias already exists".to_owned()));
            }
            Some(index) if catalog.aliases[index].1 == index_id => {}
            Some(index) => self.edit_catalog().aliases[index].1 = index_id,
            None => {
                check_limit("alias length", alias.len(), MAX_NAME_BYTES)?;
                check_limit("alias count", catalog.aliases.len() + 1, MAX_ALIAS_COUNT)?;
                self.edit_catalog().aliases.push((alias.clone(), index_id));
            }
        }
        Ok(Reply::OK)
    }

    pub(crate) fn delete_alias(&mut self, alias: &[u8]) -> Result<Reply, CommandError> {
        let index = (self
            .overlay
            .catalog
            .aliases
            .iter()
            .position(|(name, _)| name == alias))
        .ok_or_else(|| CommandError::Invalid("Alias does not exist".to_owned()))?;
        self.edit_catalog().aliases.remove(index);
        Ok(Reply::OK)
    }
}

fn check_limit(quantity: &str, value: usize, max_value: usize) -> Result<(), CommandError> {
    match value <= max_value {
        true => Ok(()),
        false => Err(CommandError::LimitExceeded(format!(
            "{quantity} is {value}: expected at most {max_value}"
        ))),
    }
}

/// `new_fields` are those of `definition` that `catalog` lacks.
fn check_definition(
    catalog: &Catalog,
    definition: &IndexDefinition,
    new_fields: &[FieldDefinition],
) -> Result<(), CommandError> {
    let fields = &definition.fields;
    check_limit("field count", fields.len(), MAX_FIELD_COUNT)?;
    check_limit("prefix count", definition.prefixes.len(), MAX_PREFIX_COUNT)?;
    let new_table_count = new_fields.iter().filter(|field| is_vector(field)).count();
    if new_table_count > 0 {
        let table_count = catalog.tables.len() - catalog.payload_table_ids.len() + new_table_count;
        check_limit(
            "VECTOR field count of all indexes",
            table_count,
            MAX_TABLE_COUNT,
        )?;
    }
    let field_names = fields
        .iter()
        .flat_map(|field| [&field.identifier, &field.attribute]);
    for name in field_names
        .chain(&definition.prefixes)
        .chain([&definition.name])
    {
        check_limit("length of a name or prefix", name.len(), MAX_NAME_BYTES)?;
    }
    let definition_bytes = count_encoded_bytes(catalog) + count_encoded_bytes(definition);
    check_limit(
        "byte count of all index definitions",
        definition_bytes,
        MAX_CATALOG_BYTES,
    )?;
    check_fields(catalog, definition).map_err(CommandError::Invalid)
}

fn is_vector(field: &FieldDefinition) -> bool {
    matches!(field.kind, FieldKind::Vector(_))
}

fn count_encoded_bytes(value: &impl serde::Serialize) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default())
        .expect("a catalog has no unserializable value")
}

fn check_fields(catalog: &Catalog, definition: &IndexDefinition) -> Result<(), String> {
    let fields = &definition.fields;
    let overlapping_definitions: Vec<_> = (catalog.indexes.iter().map(|index| &*index.definition))
        .filter(|other| have_common_keys(&other.prefixes, &definition.prefixes))
        .chain([definition])
        .collect();
    for (index, field) in fields.iter().enumerate() {
        let attribute = quote_bytes(&field.attribute);
        if field.identifier == POSITION_FIELD || field.attribute == POSITION_FIELD {
            return Err("field name '__position' is reserved".to_owned());
        }
        if fields[..index]
            .iter()
            .any(|other| other.attribute == field.attribute)
        {
            return Err(format!("Duplicate field in schema - {attribute}"));
        }
        if let FieldKind::Vector(options) = &field.kind
            && !(1..=MAX_DIMENSION).contains(&options.format.dimension)
        {
            let dimension = options.format.dimension;
            return Err(format!(
                "DIM of field {attribute} is {dimension}: expected 1 to {MAX_DIMENSION}"
            ));
        }
        let conflicts = |other: &FieldDefinition| {
            other.identifier == field.identifier && is_vector(other) != is_vector(field)
        };
        if let Some(other) = overlapping_definitions
            .iter()
            .find(|other| other.fields.iter().any(conflicts))
        {
            return Err(format!(
                "field {attribute} cannot be both a VECTOR and another type for the keys of index {}",
                quote_bytes(&other.name)
            ));
        }
    }
    Ok(())
}
