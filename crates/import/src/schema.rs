//! The definitions of the cluster's indexes, which decide how each field is stored.

use anyhow::{Context, Result, bail};
use redis::{Connection, FromRedisValue, Value, cmd};
use vecgraft_model::{CommandError, ElementType, VectorFormat};

pub(crate) enum FieldType {
    Vector {
        format: VectorFormat,
        metric: String,
    },
    Tag {
        separator: String,
    },
    Numeric,
    Text,
}

pub(crate) struct Index {
    pub prefixes: Vec<Vec<u8>>,
    /// By the name of the hash field.
    pub fields: Vec<(Vec<u8>, FieldType)>,
}

impl Index {
    pub fn fetch_all(connection: &mut Connection) -> Result<Vec<Self>> {
        let names: Vec<Vec<u8>> = cmd("FT._LIST").query(connection)?;
        let fetch_index = |name: &Vec<u8>| Self::fetch_one(connection, name).transpose();
        names.iter().filter_map(fetch_index).collect()
    }

    /// Returns `None` if there is no index or alias of that name.
    pub fn fetch_one(connection: &mut Connection, name: &[u8]) -> Result<Option<Self>> {
        let info: Vec<Value> = match cmd("FT.INFO").arg(name).query(connection) {
            Err(error)
                if crate::target::format_error(&error)
                    == CommandError::UnknownIndex.to_string() =>
            {
                return Ok(None);
            }
            result => result?,
        };
        let attributes: Vec<Vec<Value>> = find_entry(&info, "attributes")?;
        let parse_field =
            |entries: &Vec<Value>| Ok((find_entry(entries, "identifier")?, parse_type(entries)?));
        Ok(Some(Self {
            prefixes: find_entry(
                &find_entry::<Vec<Value>>(&info, "index_definition")?,
                "prefixes",
            )?,
            fields: attributes.iter().map(parse_field).collect::<Result<_>>()?,
        }))
    }

    pub fn covers_key(&self, key: &[u8]) -> bool {
        self.prefixes.iter().any(|prefix| key.starts_with(prefix))
    }

    /// Returns the name and metric of each vector field.
    pub fn list_vector_fields(&self) -> impl Iterator<Item = (&[u8], &str)> {
        self.fields
            .iter()
            .filter_map(|(name, field_type)| match field_type {
                FieldType::Vector { metric, .. } => Some((&name[..], metric.as_str())),
                _ => None,
            })
    }
}

fn parse_type(entries: &[Value]) -> Result<FieldType> {
    Ok(match find_entry::<String>(entries, "type")?.as_str() {
        "TAG" => FieldType::Tag {
            separator: find_entry(entries, "SEPARATOR")?,
        },
        "NUMERIC" => FieldType::Numeric,
        "VECTOR" => {
            let element_type = match find_entry::<String>(entries, "data_type")?.as_str() {
                "FLOAT32" => ElementType::Float32,
                "FLOAT16" => ElementType::Float16,
                "BFLOAT16" => ElementType::BFloat16,
                name => bail!("the vector TYPE {name} is not supported"),
            };
            let format = VectorFormat {
                element_type,
                dimension: find_entry(entries, "dim")?,
            };
            FieldType::Vector {
                format,
                metric: find_entry(entries, "distance_metric")?,
            }
        }
        _ => FieldType::Text,
    })
}

/// Returns the value of `name` in a flat list of names and values.
fn find_entry<Output: FromRedisValue>(entries: &[Value], name: &str) -> Result<Output> {
    let has_name =
        |[key, _]: &&[Value; 2]| String::from_redis_value_ref(key).is_ok_and(|key| key == name);
    let [_, value] = (entries.as_chunks().0.iter().find(has_name))
        .with_context(|| format!("FT.INFO lacks {name}"))?;
    Ok(Output::from_redis_value_ref(value)?)
}
