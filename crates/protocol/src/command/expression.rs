//! Parses the expressions of `APPLY` and `FILTER`.

use super::arguments::parse_number;
use vecgraft_model::{CommandError, Expression, Value, quote_bytes, remove_escapes};

/// Bounds the work for each row, and the depth of every recursion.
const MAX_NODE_COUNT: usize = 256;
/// Operators and their precedence. A symbol precedes its prefixes.
#[rustfmt::skip]
const BINARY_OPERATORS: [(&str, u8); 14] = [
    ("||", 1), ("&&", 2),
    ("==", 4), ("!=", 4), ("<=", 4), (">=", 4), ("<", 4), (">", 4),
    ("+", 5), ("-", 5), ("*", 6), ("/", 6), ("%", 6), ("^", POWER_PRECEDENCE),
];
const NEGATION_PRECEDENCE: u8 = 3;
const POWER_PRECEDENCE: u8 = 7;

struct Parser<'a> {
    text: &'a [u8],
    rest: &'a [u8],
    node_count: usize,
}

pub(super) fn parse_expression(text: &[u8]) -> Result<Expression, CommandError> {
    let mut parser = Parser {
        text,
        rest: text,
        node_count: 0,
    };
    let expression = parser.parse_operation(0)?;
    match parser.rest.trim_ascii_start() {
        [] => Ok(expression),
        _ => Err(parser.create_syntax_error("an operator")),
    }
}

fn create_call(name: &str, arguments: Vec<Expression>) -> Expression {
    Expression::Call {
        name: name.to_ascii_lowercase(),
        arguments,
    }
}

impl<'a> Parser<'a> {
    fn create_syntax_error(&self, expected: &str) -> CommandError {
        CommandError::Invalid(format!(
            "Syntax error at offset {} of the expression {}: expected {expected}",
            self.text.len() - self.rest.len(),
            quote_bytes(self.text)
        ))
    }

    fn skip_symbol(&mut self, symbol: &str) -> bool {
        self.rest = self.rest.trim_ascii_start();
        (self.rest.strip_prefix(symbol.as_bytes()))
            .inspect(|rest| self.rest = rest)
            .is_some()
    }

    fn expect_symbol(&mut self, symbol: &str) -> Result<(), CommandError> {
        match self.skip_symbol(symbol) {
            true => Ok(()),
            false => Err(self.create_syntax_error(symbol)),
        }
    }

    /// Takes the bytes that `is_accepted` accepts, and any byte after a backslash.
    fn take_escaped(&mut self, is_accepted: impl Fn(u8) -> bool) -> &'a [u8] {
        let mut length = 0;
        loop {
            length += match self.rest[length..] {
                [b'\\', _, ..] => 2,
                [byte, ..] if is_accepted(byte) => 1,
                _ => return self.rest.split_off(..length).expect("length is in bounds"),
            };
        }
    }

    fn parse_operation(&mut self, min_precedence: u8) -> Result<Expression, CommandError> {
        let mut left = self.parse_operand()?;
        while let Some(&(symbol, precedence)) = (BINARY_OPERATORS.iter())
            .find(|&&(symbol, precedence)| precedence >= min_precedence && self.skip_symbol(symbol))
        {
            let is_left_associative = precedence != POWER_PRECEDENCE;
            let right = self.parse_operation(precedence + u8::from(is_left_associative))?;
            left = create_call(symbol, vec![left, right]);
        }
        Ok(left)
    }

    fn parse_operand(&mut self) -> Result<Expression, CommandError> {
        self.node_count += 1;
        if self.node_count > MAX_NODE_COUNT {
            return Err(self.create_syntax_error(&format!("at most {MAX_NODE_COUNT} operands")));
        }
        let is_name_byte = |byte: u8| byte.is_ascii_alphanumeric() || byte == b'_' || byte > 0x7f;
        if self.skip_symbol("(") {
            let expression = self.parse_operation(0)?;
            return self.expect_symbol(")").map(|()| expression);
        }
        if self.skip_symbol("!") {
            return Ok(create_call(
                "!",
                vec![self.parse_operation(NEGATION_PRECEDENCE)?],
            ));
        }
        if self.skip_symbol("@") {
            return match self.take_escaped(is_name_byte) {
                [] => Err(self.create_syntax_error("a property name")),
                name => Ok(Expression::Property(remove_escapes(name).into())),
            };
        }
        if let Some(quote) = ["'", "\""]
            .into_iter()
            .find(|quote| self.skip_symbol(quote))
        {
            let text = remove_escapes(self.take_escaped(|byte| byte != quote.as_bytes()[0]));
            self.expect_symbol(quote)?;
            return Ok(Expression::Literal(Value::Text(text.into())));
        }
        if let Some(number) = self.take_number() {
            return Ok(Expression::Literal(Value::Number(number)));
        }
        if self.skip_symbol("-") {
            let zero = Expression::Literal(Value::Number(0.0));
            return Ok(create_call(
                "-",
                vec![zero, self.parse_operation(POWER_PRECEDENCE)?],
            ));
        }
        let name = String::from_utf8_lossy(self.take_escaped(is_name_byte));
        if name == "NULL" {
            return Ok(Expression::Literal(Value::Null));
        }
        if name.is_empty() || !self.skip_symbol("(") {
            return Err(self.create_syntax_error("a number, a string, @property or function("));
        }
        let mut arguments = Vec::new();
        while !self.skip_symbol(")") {
            if !arguments.is_empty() {
                self.expect_symbol(",")?;
            }
            arguments.push(self.parse_operation(0)?);
        }
        Ok(create_call(&name, arguments))
    }

    /// As in Redis, a sign belongs to its number, so `-2^2` is 4.
    fn take_number(&mut self) -> Option<f64> {
        let is_number_byte = |(index, byte): &(usize, &u8)| match byte {
            b'+' | b'-' => *index == 0 || matches!(self.rest[index - 1], b'e' | b'E'),
            _ => byte.is_ascii_alphanumeric() || **byte == b'.',
        };
        let length = self
            .rest
            .iter()
            .enumerate()
            .take_while(is_number_byte)
            .count();
        let number = parse_number(&self.rest[..length])?;
        self.rest = &self.rest[length..];
        Some(number)
    }
}
