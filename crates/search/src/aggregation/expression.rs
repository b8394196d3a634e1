//! Binds and evaluates the expressions of `APPLY` and `FILTER`.

use super::functions::{Function, convert_to_number, find_function, find_math_function, is_truthy};
use super::memory::PipelineMemory;
use bytes::Bytes;
use smallvec::SmallVec;
use std::cmp::Ordering;
use vecgraft_model::{CommandError, Expression, Value, quote_bytes};

pub(super) enum BoundExpression {
    Literal(Value),
    Property { slot_index: usize, name: Bytes },
    Operation(Operator, Vec<BoundExpression>),
}

#[derive(Clone, Copy)]
pub(super) enum Operator {
    Arithmetic(fn(f64, f64) -> f64),
    Math(fn(f64) -> f64),
    /// `==` if true, else `!=`.
    Equality(bool),
    Comparison(fn(Ordering) -> bool),
    /// `||` if true, else `&&`.
    Logical(bool),
    Case,
    Exists,
    Call(Function),
}

fn bind_operator(name: &str, argument_count: usize) -> Result<Operator, CommandError> {
    use Operator::*;
    let (operator, counts) = match name {
        "+" => (Arithmetic(|left, right| left + right), 2..=2),
        "-" => (Arithmetic(|left, right| left - right), 2..=2),
        "*" => (Arithmetic(|left, right| left * right), 2..=2),
        "/" => (Arithmetic(|left, right| left / right), 2..=2),
        "%" => (Arithmetic(|left, right| left % right), 2..=2),
        "^" => (Arithmetic(libm::pow), 2..=2),
        "==" | "!=" => (Equality(name == "=="), 2..=2),
        "<" => (Comparison(Ordering::is_lt), 2..=2),
        "<=" => (Comparison(Ordering::is_le), 2..=2),
        ">" => (Comparison(Ordering::is_gt), 2..=2),
        ">=" => (Comparison(Ordering::is_ge), 2..=2),
        "||" | "&&" => (Logical(name == "||"), 2..=2),
        "case" => (Case, 3..=3),
        "exists" => (Exists, 1..=1),
        _ if let Some(compute) = find_math_function(name) => (Math(compute), 1..=1),
        _ => find_function(name).map(|(function, counts)| (Call(function), counts))?,
    };
    if !counts.contains(&argument_count) {
        return Err(CommandError::Invalid(format!(
            "function '{name}' has {argument_count} arguments: expected {} to {}",
            counts.start(),
            counts.end()
        )));
    }
    Ok(operator)
}

impl BoundExpression {
    pub fn bind_expression(
        expression: &Expression,
        bind_property: &mut impl FnMut(&Bytes) -> Result<usize, CommandError>,
    ) -> Result<Self, CommandError> {
        Ok(match expression {
            Expression::Literal(value) => Self::Literal(value.clone()),
            Expression::Property(name) => Self::Property {
                slot_index: bind_property(name)?,
                name: name.clone(),
            },
            Expression::Call { name, arguments } => Self::Operation(
                bind_operator(name, arguments.len())?,
                (arguments
                    .iter()
                    .map(|argument| Self::bind_expression(argument, bind_property)))
                .collect::<Result<_, _>>()?,
            ),
        })
    }

    pub fn evaluate_row(
        &self,
        row: &[Value],
        memory: &mut PipelineMemory,
    ) -> Result<Value, CommandError> {
        let (operator, arguments) = match self {
            Self::Literal(value) => return Ok(value.clone()),
            Self::Property { slot_index, name } => {
                return match &row[*slot_index] {
                    Value::Missing => Err(CommandError::Invalid(format!(
                        "Could not find the value for the property {} in a row: test it with exists()",
                        quote_bytes(name)
                    ))),
                    value => Ok(value.clone()),
                };
            }
            Self::Operation(operator, arguments) => (*operator, arguments),
        };
        let mut evaluate = |index: usize| arguments[index].evaluate_row(row, memory);
        let is_true = match operator {
            Operator::Arithmetic(compute) => {
                let (left, right) = (
                    convert_to_number(&evaluate(0)?)?,
                    convert_to_number(&evaluate(1)?)?,
                );
                return Ok(Value::Number(compute(left, right)));
            }
            Operator::Math(compute) => {
                return Ok(Value::Number(
                    evaluate(0)?.to_number().map_or(f64::NAN, compute),
                ));
            }
            Operator::Call(function) => {
                let values: SmallVec<[_; 4]> = (0..arguments.len())
                    .map(evaluate)
                    .collect::<Result<_, _>>()?;
                return memory.add_row_value(function(&values)?);
            }
            Operator::Case => {
                let is_true = is_truthy(&evaluate(0)?);
                return evaluate(if is_true { 1 } else { 2 });
            }
            Operator::Equality(expected) => {
                compare_values(&evaluate(0)?, &evaluate(1)?)
                    .is_ok_and(|order| order.is_some_and(Ordering::is_eq))
                    == expected
            }
            Operator::Comparison(accepts) => {
                compare_values(&evaluate(0)?, &evaluate(1)?)?.is_some_and(accepts)
            }
            Operator::Logical(result) if is_truthy(&evaluate(0)?) == result => result,
            Operator::Logical(_) => is_truthy(&evaluate(1)?),
            Operator::Exists => match &arguments[0] {
                Self::Property { slot_index, .. } => !row[*slot_index].is_absent(),
                _ => !evaluate(0)?.is_absent(),
            },
        };
        Ok(Value::Number(is_true.into()))
    }
}

/// A text that is compared with a number must spell one. NaN has no order.
fn compare_values(left: &Value, right: &Value) -> Result<Option<Ordering>, CommandError> {
    Ok(match (left, right) {
        (Value::Number(_), Value::Number(_) | Value::Text(_))
        | (Value::Text(_), Value::Number(_)) => {
            convert_to_number(left)?.partial_cmp(&convert_to_number(right)?)
        }
        _ => Some(left.cmp(right)),
    })
}
