//! A cursor over a request's arguments, whose errors name the command, parameter and value.

use bytes::Bytes;
use std::fmt::Display;
use std::ops::{Deref, RangeInclusive};
use std::str::FromStr;
use std::time::Duration;
use vecgraft_model::{CommandError, MAX_NAME_BYTES, POSITION_FIELD, quote_bytes};

const MAX_KEYWORD_BYTES: usize = 32;

/// An argument in upper case, on the stack. Text that cannot be a keyword becomes `?`.
#[derive(Clone, Copy)]
pub(super) struct Keyword<'a> {
    pub original: &'a [u8],
    buffer: [u8; MAX_KEYWORD_BYTES],
    length: usize,
}

impl<'a> Keyword<'a> {
    pub fn new(original: &'a [u8]) -> Self {
        let is_valid =
            original.len() <= MAX_KEYWORD_BYTES && original.iter().all(u8::is_ascii_graphic);
        let text = if is_valid { original } else { b"?" };
        let mut buffer = [0; MAX_KEYWORD_BYTES];
        buffer[..text.len()].copy_from_slice(text);
        buffer.make_ascii_uppercase();
        Self {
            original,
            buffer,
            length: text.len(),
        }
    }
}

impl Deref for Keyword<'_> {
    type Target = str;

    fn deref(&self) -> &str {
        str::from_utf8(&self.buffer[..self.length]).expect("a keyword is ASCII")
    }
}

pub(super) struct Arguments<'a> {
    command_name: &'a [u8],
    rest: &'a [Bytes],
}

impl<'a> Arguments<'a> {
    pub fn new(command_name: &'a [u8], rest: &'a [Bytes]) -> Self {
        Self { command_name, rest }
    }

    pub fn is_empty(&self) -> bool {
        self.rest.is_empty()
    }

    pub fn peek_keyword(&self) -> Option<Keyword<'a>> {
        self.rest.first().map(|argument| Keyword::new(argument))
    }

    pub fn peek_second_keyword(&self) -> Option<Keyword<'a>> {
        self.rest.get(1).map(|argument| Keyword::new(argument))
    }

    /// Consumes the next argument if it is `keyword`, in any case.
    pub fn skip_keyword(&mut self, keyword: &str) -> bool {
        let is_match = self
            .rest
            .first()
            .is_some_and(|a| a.eq_ignore_ascii_case(keyword.as_bytes()));
        self.rest = &self.rest[usize::from(is_match)..];
        is_match
    }

    pub fn take_optional(&mut self) -> Option<&'a Bytes> {
        self.rest.split_off_first()
    }

    pub fn take_borrowed(&mut self, parameter: &str) -> Result<&'a Bytes, CommandError> {
        self.take_optional()
            .ok_or_else(|| self.create_arity_error(format!("missing {parameter}")))
    }

    pub fn take_bytes(&mut self, parameter: &str) -> Result<Bytes, CommandError> {
        self.take_borrowed(parameter).cloned()
    }

    pub fn take_keyword(&mut self, parameter: &str) -> Result<Keyword<'a>, CommandError> {
        Ok(Keyword::new(self.take_borrowed(parameter)?))
    }

    /// Takes 1 to 255 printable ASCII characters without spaces.
    pub fn take_word(&mut self, parameter: &str) -> Result<String, CommandError> {
        let word = self.take_borrowed(parameter)?;
        if !(1..=255).contains(&word.len()) || !word.iter().all(u8::is_ascii_graphic) {
            let expected = "1 to 255 printable ASCII characters without spaces";
            return Err(create_value_error(parameter, word, expected));
        }
        Ok(String::from_utf8_lossy(word).into_owned())
    }

    /// Takes the name of an index, alias or attribute. It is copied, because it outlives the request.
    pub fn take_name(&mut self, parameter: &str) -> Result<Bytes, CommandError> {
        let name = self.take_borrowed(parameter)?;
        if !(1..=MAX_NAME_BYTES).contains(&name.len()) {
            let expected = format_args!("1 to {MAX_NAME_BYTES} bytes");
            return Err(create_value_error(parameter, name, expected));
        }
        Ok(Bytes::copy_from_slice(name))
    }

    pub fn take_number<T: FromStr + PartialOrd + Display>(
        &mut self,
        parameter: &str,
        range: RangeInclusive<T>,
    ) -> Result<T, CommandError> {
        let text = self.take_borrowed(parameter)?;
        parse_number(text)
            .filter(|number| range.contains(number))
            .ok_or_else(|| {
                let kind = if "0.5".parse::<T>().is_ok() {
                    "a number"
                } else {
                    "an integer"
                };
                let expected = format!("{kind} from {} to {}", range.start(), range.end());
                create_value_error(parameter, text, expected)
            })
    }

    /// Takes milliseconds, and rounds them up. redis-py sends a `float` as `500.0`.
    pub fn take_milliseconds(&mut self, parameter: &str) -> Result<Duration, CommandError> {
        let text = self.take_borrowed(parameter)?;
        parse_number::<f64>(text)
            .filter(|number| (0.0..=u64::MAX as f64).contains(number))
            .map(|number| Duration::from_millis(number.ceil() as u64))
            .ok_or_else(|| {
                create_value_error(parameter, text, format!("a number from 0 to {}", u64::MAX))
            })
    }

    /// Takes a count of at most `max_count` and that many arguments.
    pub fn take_counted(
        &mut self,
        parameter: &str,
        max_count: usize,
    ) -> Result<Self, CommandError> {
        let count = self.take_number(parameter, 0..=max_count)?;
        let available_count = self.rest.len();
        let counted = self.rest.split_off(..count).ok_or_else(|| {
            self.create_arity_error(format!(
                "{parameter} is {count}, but {available_count} arguments follow"
            ))
        })?;
        Ok(Self::new(self.command_name, counted))
    }

    pub fn take_rest(&mut self) -> &'a [Bytes] {
        std::mem::take(&mut self.rest)
    }

    /// Takes all remaining arguments, of which there must be at least one.
    pub fn take_list(&mut self, parameter: &str) -> Result<Vec<Bytes>, CommandError> {
        if self.is_empty() {
            return Err(self.create_arity_error(format!("missing {parameter}")));
        }
        Ok(self.take_rest().to_vec())
    }

    pub fn check_end(&self) -> Result<(), CommandError> {
        match self.rest.first() {
            Some(extra) => {
                Err(self.create_arity_error(format!("unexpected {}", quote_bytes(extra))))
            }
            None => Ok(()),
        }
    }

    pub fn create_option_error(&self, option: &Keyword) -> CommandError {
        let (option, command) = (
            quote_bytes(option.original),
            Keyword::new(self.command_name),
        );
        CommandError::Invalid(format!(
            "syntax error: unknown {} option {option}",
            &*command
        ))
    }

    fn create_arity_error(&self, cause: String) -> CommandError {
        let name = quote_bytes(&self.command_name.to_ascii_lowercase());
        CommandError::Invalid(format!(
            "wrong number of arguments for {name} command: {cause}"
        ))
    }
}

pub(super) fn check_unreserved(field_name: &[u8]) -> Result<(), CommandError> {
    if field_name == POSITION_FIELD {
        return Err(CommandError::Invalid(
            "the field name '__position' is reserved for search replies".into(),
        ));
    }
    Ok(())
}

pub(super) fn parse_number<T: FromStr>(text: &[u8]) -> Option<T> {
    str::from_utf8(text).ok()?.parse().ok()
}

pub(super) fn create_value_error(
    parameter: &str,
    value: &[u8],
    expected: impl Display,
) -> CommandError {
    CommandError::Invalid(format!(
        "invalid {parameter} {}: expected {expected}",
        quote_bytes(value)
    ))
}

pub(super) fn create_unsupported_error(feature: impl Display) -> CommandError {
    CommandError::Invalid(format!("{feature} is not supported"))
}

/// Removes the optional `@` before a field name.
pub(super) fn strip_sigil(name: &Bytes) -> Bytes {
    name.slice(usize::from(name.starts_with(b"@"))..)
}
