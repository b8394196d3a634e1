//! Parsing arguments into commands.

use bytes::Bytes;
use vecgraft_model::*;
use vecgraft_protocol::{Command, CommandParser, NodeCommand, Request};

fn split_words(line: &str) -> Vec<Bytes> {
    line.split(' ')
        .map(|word| Bytes::from(word.to_owned()))
        .collect()
}

fn parse_line(line: &str) -> Result<Request, CommandError> {
    CommandParser::default().parse_command(&split_words(line))
}

fn parse_write(line: &str) -> WriteCommand {
    match parse_line(line).unwrap().command {
        Command::Data(DataCommand::Write(write)) => write,
        other => panic!("expected a write, got {other:?}"),
    }
}

fn parse_search(parser: &mut CommandParser, line: &str) -> Box<SearchRequest> {
    match parser.parse_command(&split_words(line)).unwrap().command {
        Command::Data(DataCommand::Read(ReadCommand::Search(request))) => request,
        other => panic!("expected a search, got {other:?}"),
    }
}

#[test]
fn parse_schema_with_every_field_type() {
    let WriteCommand::CreateIndex(definition) = parse_write(
        "ft.create i ON hash PREFIX 2 a: b: SCORE 1.0 SCHEMA t AS u TAG SEPARATOR | CASESENSITIVE SORTABLE \
         x TEXT WEIGHT 1.0 y TEXT weight NUMERIC v VECTOR HNSW 10 TYPE FLOAT16 DIM 4 DISTANCE_METRIC cosine \
         TARGET_RECALL 0.99 EPSILON 0.01",
    ) else {
        panic!("expected FT.CREATE");
    };
    assert_eq!(definition.prefixes, ["a:", "b:"]);
    let attributes: Vec<_> = definition
        .fields
        .iter()
        .map(|field| &field.attribute)
        .collect();
    assert_eq!(attributes, ["u", "x", "y", "weight", "v"]);
    assert_eq!(
        definition.fields[0].kind,
        FieldKind::Tag {
            separator: b'|',
            is_case_sensitive: true
        }
    );
    assert!(definition.fields[0].options.is_sortable);
    let FieldKind::Vector(options) = &definition.fields[4].kind else {
        panic!("expected a vector field");
    };
    assert_eq!(
        (
            options.format.get_byte_count(),
            options.metric,
            options.target_recall
        ),
        (8, Metric::Cosine, 0.99)
    );
}

#[test]
fn parse_search_options_in_any_order() {
    let line = "FT.SEARCH i * limit 5 20 RETURN 6 a a __position @b AS c DIALECT 2 sortby b desc TIMEOUT 9";
    let request = parse_search(&mut CommandParser::default(), line);
    let expected_fields = vec![
        ReturnField {
            name: "a".into(),
            alias: None,
        },
        ReturnField {
            name: "b".into(),
            alias: Some("c".into()),
        },
    ];
    assert_eq!(request.projection, Projection::Fields(expected_fields));
    assert_eq!(
        request.sort_order,
        Some(SortOrder {
            attribute: "b".into(),
            is_descending: true
        })
    );
    assert_eq!((request.offset, request.limit), (5, 20));
    assert_eq!(request.timeout, Some(std::time::Duration::from_millis(9)));
}

#[test]
fn reset_recycled_search_to_defaults() {
    let mut parser = CommandParser::default();
    let expected = parse_search(&mut parser, "FT.SEARCH j * RETURN 1 b");
    let used = parse_search(
        &mut parser,
        "FT.SEARCH i * RETURN 1 a SORTBY a LIMIT 1 2 PARAMS 2 p 1",
    );
    parser.recycle_search(used);
    assert_eq!(
        parse_search(&mut parser, "FT.SEARCH j * RETURN 1 b PARAMS 2 p 2"),
        expected
    );
}

#[test]
fn keep_documents_when_dropindex_has_an_empty_argument() {
    for (line, deletes_documents) in [("FT.DROPINDEX i ", false), ("FT.DROPINDEX i dd", true)] {
        assert_eq!(
            parse_write(line),
            WriteCommand::DropIndex {
                index_name: "i".into(),
                deletes_documents
            }
        );
    }
}

#[test]
fn parse_position_prefix() {
    assert_eq!(parse_line("DBSIZE").unwrap().min_position, None);
    assert_eq!(
        parse_line("withposition EXEC").unwrap().min_position,
        Some(Position(0))
    );
    assert_eq!(
        parse_line("WITHPOSITION min 7 DEL k").unwrap().min_position,
        Some(Position(7))
    );
}

#[test]
fn parse_operator_commands() {
    for (line, expected) in [
        (
            "REPLICAOF no one",
            NodeCommand::ForceFailover {
                discards_writes: false,
            },
        ),
        (
            "FAILOVER force discard",
            NodeCommand::ForceFailover {
                discards_writes: true,
            },
        ),
        (
            "FAILOVER TO ::1 7000",
            NodeCommand::Failover {
                target: Some("[::1]:7000".into()),
            },
        ),
        (
            "VOTER remove db1 7000",
            NodeCommand::RemoveVoters(vec!["db1:7000".into()]),
        ),
        (
            "WAIT 2 0",
            NodeCommand::Wait {
                replica_count: 2,
                timeout: None,
            },
        ),
    ] {
        assert_eq!(parse_line(line).unwrap().command, Command::Node(expected));
    }
}

#[test]
fn name_the_cause_of_each_error() {
    for (line, expected) in [
        ("HSET k f", "'hset' command: missing value"),
        ("HSET k __position 1", "'__position' is reserved"),
        ("HGET k f g", "unexpected 'g'"),
        ("HINCRBYFLOAT k f nan", "invalid increment 'nan'"),
        ("EXPIRE k 9223372036854775807", "invalid expire time"),
        ("EXPIRE k 1 NX GT", "NX excludes"),
        ("SET k v", "strings are not supported"),
        ("a\r\nb", r"unknown command 'a\r\nb'"),
        (
            &format!("CONFIG GET{}", " a".repeat(65)),
            "65 patterns: expected at most 64",
        ),
        ("SELECT 1", "invalid database '1'"),
        ("WITHPOSITION PING", "reads or writes data"),
        ("FAILOVER TO h 1 FORCE", "unexpected 'FORCE'"),
        (
            "FT.CREATE i ON JSON SCHEMA a TAG",
            "ON JSON is not supported",
        ),
        ("FT.CREATE i SCHEMA a GEOSHAPE", "GEOSHAPE is not supported"),
        ("FT.CREATE i SCHEMA a TAG a TEXT", "duplicate field 'a'"),
        (
            "FT.CREATE i PREFIX 9 a SCHEMA",
            "PREFIX count is 9, but 2 arguments follow",
        ),
        (
            "FT.CREATE i SCHEMA v VECTOR HNSW 2 DIM 4097",
            "invalid DIM '4097': expected an integer from 1 to 4096",
        ),
        (
            "FT.CREATE i SCHEMA v VECTOR FLAT 2 DIM 4",
            "missing vector attribute TYPE",
        ),
        (
            "FT.CREATE i SCHEMA v VECTOR HNSW 2 TARGET_RECALL nan",
            "invalid TARGET_RECALL 'nan'",
        ),
        (
            "FT.SEARCH i * WITHSORTKEYS",
            "WITHSORTKEYS is not supported",
        ),
        ("FT.SEARCH i * LIMIT 999999 2", "invalid LIMIT count '2'"),
        ("FT.SEARCH i * PARAMS 1 p", "missing PARAMS value"),
        ("FT.SEARCH i * PARAMS 4 p 1 p 2", "duplicate parameter 'p'"),
    ] {
        let message = parse_line(line).unwrap_err().to_string();
        assert!(message.contains(expected), "{line}: {message}");
    }
}
