//! Assembles lists, maps and structures from the definition and repetition levels of their leaves.

use super::leaf::Leaf;
use crate::row::Value;
use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use parquet::basic::{ConvertedType, Repetition};
use parquet::schema::types::Type;
use std::ops::Range;

#[derive(Clone, Copy, Default)]
struct Levels {
    definition: i16,
    repetition: i16,
}

pub struct Node {
    /// The value is null at a lower definition level.
    levels: Levels,
    leaf_indexes: Range<usize>,
    shape: Shape,
}

enum Shape {
    Primitive,
    Structure(Vec<(Bytes, Node)>),
    List(Box<Node>),
    /// A list of structures of a key and a value.
    Map(Box<Node>),
}

impl Node {
    /// Numbers the leaves of a top-level column from `leaf_count` on.
    pub fn from_column(field: &Type, leaf_count: &mut usize) -> Result<Self> {
        Self::from_field(field, Levels::default(), leaf_count)
    }

    fn from_field(field: &Type, mut levels: Levels, leaf_count: &mut usize) -> Result<Self> {
        match field.get_basic_info().repetition() {
            Repetition::REQUIRED => {}
            Repetition::OPTIONAL => levels.definition += 1,
            Repetition::REPEATED => {
                let element = Self::from_type(field, levels.enter_list(), leaf_count)?;
                return Ok(Self {
                    levels,
                    leaf_indexes: element.leaf_indexes.clone(),
                    shape: Shape::List(element.into()),
                });
            }
        }
        Self::from_type(field, levels, leaf_count)
    }

    /// `levels` include the repetition of `field` itself.
    fn from_type(field: &Type, levels: Levels, leaf_count: &mut usize) -> Result<Self> {
        use ConvertedType::{LIST, MAP, MAP_KEY_VALUE};
        let first_leaf_index = *leaf_count;
        let is_repeated =
            |child: &Type| child.get_basic_info().repetition() == Repetition::REPEATED;
        let shape = if field.is_primitive() {
            *leaf_count += 1;
            Shape::Primitive
        } else {
            match (field.get_basic_info().converted_type(), field.get_fields()) {
                (LIST, [child]) if is_repeated(child) => {
                    let element = match find_wrapped_element(field, child) {
                        Some(element) => Self::from_field(element, levels.enter_list(), leaf_count),
                        None => Self::from_type(child, levels.enter_list(), leaf_count),
                    };
                    Shape::List(element?.into())
                }
                (MAP | MAP_KEY_VALUE, [child]) if is_repeated(child) => {
                    Shape::Map(Self::from_type(child, levels.enter_list(), leaf_count)?.into())
                }
                (_, children) => {
                    let mut members = Vec::new();
                    for child in children {
                        members.push((
                            child.name().to_owned().into(),
                            Self::from_field(child, levels, leaf_count)?,
                        ));
                    }
                    Shape::Structure(members)
                }
            }
        };
        ensure!(
            *leaf_count > first_leaf_index,
            "the structure {:?} has no member",
            field.name()
        );
        Ok(Self {
            levels,
            leaf_indexes: first_leaf_index..*leaf_count,
            shape,
        })
    }

    /// Takes the next value from `leaves`.
    pub fn assemble_value(&self, leaves: &mut [Leaf]) -> Result<Value> {
        if self.skip_if_undefined(leaves, self.levels) {
            return Ok(Value::Missing);
        }
        Ok(match &self.shape {
            Shape::Primitive => leaves[self.leaf_indexes.start].take_value()?,
            Shape::Structure(members) => {
                let assemble_member =
                    |(name, node): &(Bytes, Node)| Ok((name.clone(), node.assemble_value(leaves)?));
                Value::Map(members.iter().map(assemble_member).collect::<Result<_>>()?)
            }
            Shape::List(element) => {
                if matches!(element.shape, Shape::Primitive)
                    && let Some(floats) = leaves[self.leaf_indexes.start].take_floats()
                {
                    return Ok(floats);
                }
                Value::List(self.assemble_elements(element, leaves)?)
            }
            Shape::Map(entry) => {
                let entries = self.assemble_elements(entry, leaves)?.into_iter();
                Value::Map(entries.map(split_entry).collect::<Result<_>>()?)
            }
        })
    }

    fn assemble_elements(&self, element: &Node, leaves: &mut [Leaf]) -> Result<Vec<Value>> {
        let (mut elements, levels) = (Vec::new(), self.levels.enter_list());
        let mut has_element = !self.skip_if_undefined(leaves, levels);
        while has_element {
            elements.push(element.assemble_value(leaves)?);
            has_element =
                leaves[self.leaf_indexes.start].get_repetition_level() == levels.repetition;
        }
        Ok(elements)
    }

    /// A null or an empty list has one level in each of its leaves.
    fn skip_if_undefined(&self, leaves: &mut [Leaf], levels: Levels) -> bool {
        let leaves = &mut leaves[self.leaf_indexes.clone()];
        let is_undefined = leaves[0].get_definition_level() < levels.definition;
        if is_undefined {
            leaves.iter_mut().for_each(Leaf::skip_level);
        }
        is_undefined
    }
}

impl Levels {
    fn enter_list(self) -> Self {
        Self {
            definition: self.definition + 1,
            repetition: self.repetition + 1,
        }
    }
}

/// Returns `None` for the two-level lists of old writers, in which `repeated_field` is the element.
fn find_wrapped_element<'a>(list: &Type, repeated_field: &'a Type) -> Option<&'a Type> {
    let name = repeated_field.name();
    if repeated_field.is_primitive()
        || name == "array"
        || name.strip_suffix("_tuple") == Some(list.name())
    {
        return None;
    }
    match repeated_field.get_fields() {
        [element] => Some(element),
        _ => None,
    }
}

fn split_entry(entry: Value) -> Result<(Bytes, Value)> {
    let Value::Map(members) = entry else {
        bail!("an entry of the map is not a structure");
    };
    let mut members = members.into_iter().map(|(_, value)| value);
    let key = members.next().unwrap_or(Value::Missing);
    let key = key
        .get_scalar()
        .context("a key of the map is neither a string nor a number")?;
    Ok((
        Bytes::copy_from_slice(key),
        members.next().unwrap_or(Value::Missing),
    ))
}
