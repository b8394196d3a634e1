//! Each case pairs a query with a compact rendering of its syntax tree, or with its error.

use super::*;
use std::ops::Bound;
use vecgraft_model::TextForm;

fn parse_text(query: &str) -> Result<ParsedQuery, CommandError> {
    parse_in_dialect(query, Dialect::Version2)
}

fn parse_in_dialect(query: &str, dialect: Dialect) -> Result<ParsedQuery, CommandError> {
    let parameters = [
        ("q", "blob"),
        ("K", "7"),
        ("EF", "64"),
        ("p", "2.5"),
        ("tag", r"a\-b|c"),
    ];
    let parameters = parameters.map(|(name, value)| (Bytes::from(name), Bytes::from(value)));
    parse_query(
        &Bytes::copy_from_slice(query.as_bytes()),
        &parameters,
        QueryOptions {
            dialect,
            ..QueryOptions::default()
        },
    )
}

fn render_filter(filter: &Filter) -> String {
    let render_text = |bytes: &Bytes| String::from_utf8_lossy(bytes).into_owned();
    let render_all = |operands: &[Filter]| {
        operands
            .iter()
            .map(render_filter)
            .collect::<Vec<_>>()
            .join(" ")
    };
    let render_bound = |bound: &Bound<f64>| match bound {
        Bound::Included(number) => number.to_string(),
        Bound::Excluded(number) => format!("({number}"),
        Bound::Unbounded => "_".to_owned(),
    };
    match filter {
        Filter::Geo {
            attribute,
            center,
            radius_meters,
        } => {
            format!(
                "{}:near({} {} {radius_meters})",
                attribute.escape_ascii(),
                center.longitude,
                center.latitude
            )
        }
        Filter::Keys(_) => unreachable!("a query lists no keys"),
        Filter::All => "all".to_owned(),
        Filter::And(operands) => format!("and({})", render_all(operands)),
        Filter::Or(operands) => format!("or({})", render_all(operands)),
        Filter::Not(operand) => format!("not({})", render_filter(operand)),
        Filter::Tag { attribute, tags } => {
            format!(
                "{}{{{}}}",
                render_text(attribute),
                tags.iter().map(render_text).collect::<Vec<_>>().join("/")
            )
        }
        Filter::Numeric {
            attribute,
            lower,
            upper,
        } => {
            format!(
                "{}[{} {}]",
                render_text(attribute),
                render_bound(lower),
                render_bound(upper)
            )
        }
        Filter::Text {
            attributes,
            phrase,
            form,
        } => {
            let attributes = Vec::from_iter(attributes.iter().map(render_text)).join("|");
            match form {
                TextForm::Partial(affix) => {
                    format!("{attributes}{affix:?}<{}>", render_text(phrase))
                }
                _ => format!("{attributes}<{}>", render_text(phrase)),
            }
        }
        Filter::PartialTag {
            attribute,
            part,
            affix,
        } => format!(
            "{}{{{affix:?} {}}}",
            render_text(attribute),
            render_text(part)
        ),
        Filter::Query(operand) => render_filter(operand),
        Filter::Optional(operand) => format!("optional({})", render_filter(operand)),
        Filter::Weighted(operand, weight) => format!("{weight}*{}", render_filter(operand)),
        Filter::Missing { attribute } => format!("missing({})", render_text(attribute)),
        Filter::VectorRange {
            attribute,
            vector,
            radius,
            score_field,
        } => format!(
            "range({} {} {radius} {})",
            render_text(attribute),
            render_text(vector),
            score_field.as_ref().map_or("_".to_owned(), render_text)
        ),
    }
}

#[test]
fn parse_filters() {
    let cases = [
        (" * ", "all"),
        ("(*)", "all"),
        (r"@t:{a\-b\ c|x\.y}", "t{a-b c/x.y}"),
        (
            r#"@t : { new york | "a|b" | $tag }"#,
            "t{new york/a|b/a-b|c}",
        ),
        ("@t:{été}", "t{été}"),
        (r"@t:{`a`b|c\`d}", "t{`a`b/c`d}"),
        ("@n:[(3 +inf]", "n[(3 inf]"),
        ("@n:[-inf ($p]", "n[-inf (2.5]"),
        ("@n:[$p $p]", "n[2.5 2.5]"),
        ("@n:[-$p, 1e+2]", "n[-2.5 100]"),
        ("@n:[5]", "n[5 5]"),
        ("@n>=1 @n<$p @n!=2", "and(n[1 _] n[_ (2.5] not(n[2 2]))"),
        ("(-@t:{z})", "not(t{z})"),
        (
            "-ismissing(@t) ismissing",
            "and(not(missing(t)) <ismissing>)",
        ),
        (r#"(@_index_name:("name"))"#, "_index_name<name>"),
        (r#"@x:"say \"a b\"""#, r#"x<say \"a b\">"#),
        (
            r#"@t:{a  $K | $K b$K | 1.5 | t-shirt | "c\d"}"#,
            r"t{a 7/7 b 7/1.5/t-shirt/c\d}",
        ),
        (
            r"@x:(a\!b \-5 -(5) -info)",
            r"and(x<a\!b> x<\-5> not(x<5>) not(x<info>))",
        ),
        ("@x:a,b. -c,d", "and(x<a> <b> not(<c>) <d>)"),
        ("levi's, 'a b'", "and(and(<levi> <s>) <a b>)"),
        ("@t:{a\tb | a \nb}", "t{a\tb/a \nb}"),
        ("levi's jeans.", "and(and(<levi> <s>) <jeans>)"),
        ("U.S.-made", "and(<U> <S> <made>)"),
        ("kids' men's", "and(<kids> and(<men> <s>))"),
        (
            "t-shirt -v-neck",
            "and(and(<t> <shirt>) not(and(<v> <neck>)))",
        ),
        (
            "covid-19 pre- a-(b)",
            "and(and(<covid> <19>) <pre> <a> not(<b>))",
        ),
        ("@x:(a -b|c) d", "and(or(and(x<a> not(x<b>)) x<c>) <d>)"),
        ("@x:a b", "and(x<a> <b>)"),
        ("@x|y:a", "x|y<a>"),
        ("usb-c cable 3.5", "and(and(<usb> <c>) <cable> <3.5>)"),
        (
            "v1.2.3 3.5mm No.5 size 3.",
            "and(<v1.2.3> <3.5mm> and(<No> <5>) <size> <3>)",
        ),
        ("1/2 b&w c++ #1 new!", "and(<1> <2> <b> <w> <c> <1> <new>)"),
        (
            "a* *b @x:*c* usb-c*",
            "and(Prefix<a> Suffix<b> xInfix<c> and(<usb> Prefix<c>))",
        ),
        ("@t:{a* | b | *c d}", "or(t{Prefix a} t{Suffix c d} t{b})"),
        (
            "a ~b ~@x:(c|d)",
            "and(<a> optional(<b>) optional(or(x<c> x<d>)))",
        ),
        ("-a b | c", "or(and(not(<a>) <b>) <c>)"),
        ("(a)=>{$weight: 2.0;}", "2*<a>"),
        (
            "@v:[vector_range 0.5 $q] | @t:{a}",
            "or(range(v blob 0.5 _) t{a})",
        ),
        (
            "@v:[VECTOR_RANGE $p $q]=>{$YIELD_DISTANCE_AS: vector_distance; $EPSILON: 0.05} (@t:{a})",
            "and(range(v blob 2.5 vector_distance) t{a})",
        ),
        (
            "(a b) (c | d)=>[KNN 1 @v $q]",
            "and(and(<a> <b>) or(<c> <d>))",
        ),
    ];
    for (query, expected_tree) in cases {
        let parsed = parse_text(query).unwrap_or_else(|error| panic!("query {query:?}: {error}"));
        assert_eq!(
            render_filter(&parsed.filter),
            expected_tree,
            "query {query:?}"
        );
    }
}

#[test]
fn parse_knn_clauses() {
    let cases = [
        ("*=>[KNN 10 @v $q]", 10, None, None),
        (
            "* => [ knn $K @v $q EF_RUNTIME $EF as score ]",
            7,
            Some("score"),
            Some(64),
        ),
        ("*=>[KNN 0 @v $q EF_RUNTIME None AS s]", 0, Some("s"), None),
        (
            "(@t:{a})=>[KNN 3 @v $q HYBRID_POLICY BATCHES BATCH_SIZE 20 EF_RUNTIME 5 AS d]",
            3,
            Some("d"),
            Some(5),
        ),
        (
            "*=>[KNN 3 @v $q HYBRID_POLICY ADHOC_BF EF_RUNTIME 5]",
            3,
            None,
            Some(KnnClause::EXACT_EFFORT),
        ),
        (
            "*=>[KNN 3 @v $q]=>{$ef_runtime: 9; $epsilon: 0.25; $yield_distance_as: d}",
            3,
            Some("d"),
            Some(9),
        ),
    ];
    for (query, neighbor_count, score_field, ef_runtime) in cases {
        let expected_clause = KnnClause {
            attribute: "v".into(),
            neighbor_count,
            vector: "blob".into(),
            score_field: score_field.map(Bytes::from),
            ef_runtime,
            epsilon: if query.to_lowercase().contains("epsilon") {
                0.25
            } else {
                0.0
            },
        };
        assert_eq!(
            parse_text(query).unwrap().knn,
            Some(expected_clause),
            "query {query:?}"
        );
    }
}

#[test]
fn report_the_offset_and_cause_of_errors() {
    let cases = [
        ("", 0, "expected a term"),
        ("(a", 2, "expected ')'"),
        ("a)", 1, "expected the end of the query"),
        ("@t:{}", 4, "expected a tag"),
        ("@t:{a.b}", 5, "expected a backslash before '.'"),
        (r"@t:{a\b}", 5, "expected a backslash before"),
        ("-5", 0, "ambiguous"),
        ("covid -19", 6, "ambiguous"),
        ("@x:.5", 3, "ambiguous"),
        ("-INF", 0, "ambiguous"),
        ("@t:{a", 5, "expected '}'"),
        ("@t:{*}", 5, "expected a tag"),
        ("@t:{$absent}", 4, "No such parameter 'absent'"),
        ("@n:[5 1]", 3, "the minimum 5 is above the maximum 1"),
        ("@n:[1 nan]", 6, "expected a number, got 'nan'"),
        ("@n:[1 2", 7, "expected ']'"),
        (
            "@g:[1 2 3 yd]",
            3,
            "invalid unit 'yd': expected m, km, mi or ft",
        ),
        ("@g:[WITHIN $q]", 3, "a GEOSHAPE filter is not supported"),
        ("@t:*", 3, "'*' on a field is not supported"),
        ("@t:(a | *)", 8, "'*' on a field is not supported"),
        ("he*l", 3, "'*' inside a term is not supported"),
        ("a %b%", 2, "fuzzy matching is not supported"),
        ("a=>{$weight:inf}", 12, "expected a weight from 0 to 10000"),
        ("\"a b", 4, "expected a closing quote"),
        (
            "(a b)=>{$slop: 1}",
            8,
            "the attribute $SLOP on this term is not supported",
        ),
        (
            "(*=>[KNN 1 @v $q])",
            2,
            "a KNN clause must follow the whole filter",
        ),
        (
            "*=>[KNN -1 @v $q]",
            8,
            "expected a non-negative integer for K, got '-1'",
        ),
        ("*=>[KNN 1 @v blob]", 13, "expected a parameter"),
        (
            "*=>[KNN 1 @v $q EF_RUNTIME 0]",
            27,
            "expected a positive integer for EF_RUNTIME",
        ),
        (
            "*=>[KNN 1 @v $q NPROBE 2]",
            16,
            "expected ']' or one of AS, EF_RUNTIME",
        ),
    ];
    for (query, expected_offset, expected_message) in cases {
        let message = parse_text(query).unwrap_err().to_string();
        assert!(
            message.starts_with(&format!(
                "ERR Syntax error at offset {expected_offset} near"
            )) && message.contains(expected_message),
            "query {query:?}: {message}"
        );
    }
}

#[test]
fn refuse_dialect_1_where_its_meaning_differs() {
    for query in [
        "-a b",
        "-a | b",
        "-@t:{a} @n:[1 2]",
        "@x:a b",
        "@x:a,b",
        "@x:(a) | b",
        "@x:a | @y:b",
        "@t:{a} @t:{b} | @t:{c}",
        "a | \"b\" c",
        "'a b'",
        "@t:{'a'}",
    ] {
        assert!(parse_text(query).is_ok(), "query {query:?}");
        let message = parse_in_dialect(query, Dialect::Version1)
            .unwrap_err()
            .to_string();
        assert!(message.contains("use DIALECT 2"), "{message}");
    }
    for query in [
        "*",
        "a b -c",
        "-a -b",
        "(-a) b",
        "a | b | -c",
        "(a b) | c",
        "@x:(a b) c",
        "@x:a @y:b",
        "@t:{a|b} | @n:[1 2]",
        "-@t:{a}=>[KNN 1 @v $q]",
    ] {
        let expected_query = parse_text(query).unwrap();
        assert_eq!(
            parse_in_dialect(query, Dialect::Version1),
            Ok(expected_query)
        );
    }
}

#[test]
fn limit_nesting_and_term_count() {
    for prefix in ["(", "-", "@x:"] {
        let message = parse_text(&prefix.repeat(100_000)).unwrap_err().to_string();
        assert!(
            message.contains("nested more than 64 levels"),
            "prefix {prefix:?}: {message}"
        );
    }
    assert!(parse_text(&format!("{}a{}", "(".repeat(63), ")".repeat(63))).is_ok());
    for (start, item, end) in [
        ("@t:{", "a|", "a}"),
        ("@", "x|", "x"),
        ("a=>{", "$weight: $p;", "}"),
        ("*=>[KNN 1 @v $q ", "EPSILON $p ", "]"),
    ] {
        let result = parse_text(&format!("{start}{}{end}", item.repeat(70_000)));
        let message = result.map(drop).unwrap_err().to_string();
        assert!(message.contains("more than 65536 terms"), "{message}");
    }
}

#[test]
fn limit_the_bytes_that_repeated_values_expand_to() {
    let value = "0".repeat(1 << 20);
    let parameters = [(Bytes::from("p"), Bytes::from(value.clone()))];
    for (start, item, end) in [
        ("", "@n:[$p] ", ""),
        ("", "@t:{$p} ", ""),
        ("", "$p ", ""),
        ("@", "x|", "x:$p"),
        ("@", "x|", &format!("x:{value}")),
    ] {
        let parse_items = |count| {
            let query = format!("{start}{}{end}", item.repeat(count));
            parse_query(&query.into(), &parameters, QueryOptions::default()).map(drop)
        };
        assert_eq!(parse_items(60), Ok(()), "item {item:?}");
        let message = parse_items(70).unwrap_err().to_string();
        assert!(message.contains("more than 67108864 bytes"), "{message}");
    }
}

#[test]
fn return_single_line_errors_for_truncated_and_corrupted_queries() {
    let query = r#"-(@t:{a\ b|"c"} | @n:[(1 $p]) @v:[VECTOR_RANGE 1 $q]=>{$EPSILON: 1}=>[KNN $K @v $q AS s]"#;
    assert!(parse_text(query).is_ok());
    for offset in 0..query.len() {
        for inserted in ["", "\\", "\r\n", "$", "\"", "@", "{", "é"] {
            let (head, tail) = query.split_at(offset);
            for variant in [
                format!("{head}{inserted}"),
                format!("{head}{inserted}{}", &tail[1..]),
            ] {
                if let Err(error) = parse_text(&variant) {
                    assert!(
                        !error.to_string().contains(['\r', '\n']),
                        "query {variant:?}: {error}"
                    );
                }
            }
        }
    }
}
