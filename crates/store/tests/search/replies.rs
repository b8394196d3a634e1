//! Projection, paging and errors, on a few fixed documents.

use crate::fixture::*;
use std::ops::Bound;
use vecgraft_model::*;
use vecgraft_store::ExecuteReads;
use vecgraft_vectors::StorageConfig;

/// Creates `d:j = (j, 0)` for j in `1..=document_count`, with `n = -j`.
fn create_line(document_count: u32, metric: Metric) -> Fixture {
    let options = VectorOptions {
        metric,
        ..create_vector_options(VectorAlgorithm::Graph, 2)
    };
    let mut fixture = Fixture::new(options, StorageConfig::Memory);
    fixture.commit_writes((1..=document_count).map(|number| {
        let fields = [
            ("v", encode_vector(&[number as f32, 0.0])),
            ("n", format!("-{number}").into()),
            ("other", "x".into()),
        ];
        create_write(&format!("d:{number}"), fields)
    }));
    fixture
}

fn render_fields(response: &SearchResponse, hit_index: usize) -> String {
    let render_field = |(name, value): (&[u8], &[u8])| {
        format!(
            "{}={}",
            name.escape_ascii(),
            if name == b"v" {
                "_".into()
            } else {
                value.escape_ascii().to_string()
            }
        )
    };
    response
        .get_fields(hit_index)
        .map(render_field)
        .collect::<Vec<_>>()
        .join(" ")
}

fn create_range(radius: f32, score_field: Option<&'static str>) -> Filter {
    Filter::VectorRange {
        attribute: "v".into(),
        vector: encode_vector(&[3.25, 0.0]),
        radius,
        score_field: score_field.map(Into::into),
    }
}

#[test]
fn return_the_requested_fields_once_each() {
    let fixture = create_line(3, Metric::L2);
    let mut request = create_knn_request(Filter::All, &[0.5, 0.0], 1, None);
    request.knn.as_mut().unwrap().score_field = None;
    assert_eq!(
        render_fields(&fixture.search(&request).unwrap(), 0),
        "__v_score=0.25 v=_ n=-1 other=x"
    );
    let fields = [
        ("number", None),
        ("absent", None),
        ("v", None),
        ("v", None),
        ("__position", None),
        ("__v_score", Some("d")),
        ("other", None),
    ];
    let fields = fields.map(|(name, alias)| ReturnField {
        name: name.into(),
        alias: alias.map(Into::into),
    });
    request.projection = Projection::Fields(fields.into());
    assert_eq!(
        render_fields(&fixture.search(&request).unwrap(), 0),
        "number=-1 v=_ d=0.25 other=x"
    );
    request.projection = Projection::KeysOnly;
    assert!(!fixture.search(&request).unwrap().has_fields);
}

#[test]
fn order_range_matches_by_distance_and_count_them_all() {
    let fixture = create_line(9, Metric::L2);
    let request = SearchRequest {
        limit: 2,
        ..create_request(create_range(1.5625, Some("d")))
    };
    let response = fixture.search(&request).unwrap();
    assert_eq!(
        (response.total_count, list_keys(&response)),
        (3, vec!["d:3".into(), "d:4".into()])
    );
    assert_eq!(render_fields(&response, 0), "d=0.0625 v=_ n=-3 other=x");
}

#[test]
fn page_through_many_matches_without_gaps_or_repeats() {
    let fixture = create_line(5000, Metric::L2);
    let get_page = |offset| {
        list_keys(
            &fixture
                .search(&SearchRequest {
                    offset,
                    limit: 700,
                    ..create_request(Filter::All)
                })
                .unwrap(),
        )
    };
    let mut keys: Vec<_> = (0..6000).step_by(700).flat_map(get_page).collect();
    assert_eq!(keys.len(), 5000);
    keys.sort();
    keys.dedup();
    assert_eq!(keys.len(), 5000);
}

#[test]
fn accept_extreme_counts() {
    let fixture = create_line(3, Metric::L2);
    for ef_runtime in [None, Some(1), Some(KnnClause::EXACT_EFFORT)] {
        let request = create_knn_request(Filter::All, &[0.0, 0.0], usize::MAX, ef_runtime);
        assert_eq!(
            list_keys(&fixture.search(&request).unwrap()),
            ["d:1", "d:2", "d:3"]
        );
    }
    let request = SearchRequest {
        offset: usize::MAX,
        limit: usize::MAX,
        ..create_request(Filter::All)
    };
    assert_eq!(fixture.search(&request).unwrap().get_hit_count(), 0);
}

#[test]
fn reject_invalid_requests() {
    let fixture = create_line(3, Metric::Cosine);
    let create_knn = |vector: &[f32]| create_knn_request(Filter::All, vector, 1, None);
    let create_sorted = |attribute: &'static str| SearchRequest {
        sort_order: Some(SortOrder {
            attribute: attribute.into(),
            is_descending: false,
        }),
        ..create_request(Filter::All)
    };
    let mut knn_on_tag = create_knn(&[1.0, 0.0]);
    knn_on_tag.knn.as_mut().unwrap().attribute = "t".into();
    let cases = [
        (create_knn(&[1.0]), "has 4 bytes: expected 8"),
        (create_knn(&[f32::NAN, 0.0]), "expected a finite value"),
        (create_knn(&[0.0, -0.0]), "zero vector"),
        (knn_on_tag, "'t' is not a VECTOR field"),
        (
            create_request(create_range(1.0, Some("number"))),
            "'number' already exists in the schema",
        ),
        (
            SearchRequest {
                filter: create_range(1.0, Some("score")),
                ..create_knn(&[1.0, 0.0])
            },
            "'score' is specified more than once",
        ),
        (create_sorted("absent"), "unknown field 'absent'"),
        (create_sorted("v"), "has type VECTOR"),
        (
            SearchRequest {
                index_name: "absent".into(),
                ..create_request(Filter::All)
            },
            "Unknown Index name",
        ),
    ];
    for (request, expected_message) in cases {
        let message = fixture.search(&request).unwrap_err().to_string();
        assert!(message.contains(expected_message), "{message}");
    }
}

#[test]
fn allocate_nothing_in_an_unfiltered_search() {
    // Over 512 KiB of vectors, so that searches are not exact.
    let mut fixture = create_line(66_000, Metric::L2);
    fixture.commit_calibration();
    assert!(fixture.get_vector_info().search_effort.is_some());
    let requests: Vec<_> = (0..600)
        .map(|index| create_knn_request(Filter::All, &[index as f32 * 9.3, 1.0], 10, None))
        .collect();
    let (mut context, mut response) = Default::default();
    let mut run_searches = || {
        requests.iter().for_each(|request| {
            fixture
                .store
                .search(request, &mut context, &mut response)
                .unwrap()
        })
    };
    // The first run grows the buffers and exhausts the query sampler.
    run_searches();
    assert_eq!(allocation_counter::measure(run_searches).count_total, 0);
}

#[test]
fn sort_many_matches_by_a_number_with_ties_and_missing_values() {
    let options = create_vector_options(VectorAlgorithm::Flat, 2);
    let mut fixture = Fixture::new(options, StorageConfig::Memory);
    let get_number = |index: i64| (index % 7 > 0).then_some(index * 7919 % 3001 - 1500);
    fixture.commit_writes((0..40_000).map(|index| {
        let number = get_number(index).map(|number| ("n", number.to_string().into()));
        let tag = ("t", (index % 2).to_string().into());
        create_write(&format!("d:{index}"), number.into_iter().chain([tag]))
    }));
    for (is_descending, offset) in [(false, 0), (true, 0), (true, 50), (false, 19_995)] {
        let request = SearchRequest {
            sort_order: Some(SortOrder {
                attribute: "number".into(),
                is_descending,
            }),
            offset,
            ..create_request(Filter::Tag {
                attribute: "t".into(),
                tags: vec!["1".into()],
            })
        };
        let sign = if is_descending { -1 } else { 1 };
        let get_order = |index| get_number(index).map_or(i64::MAX, |number| sign * number);
        let odd_indexes = (1..40_000).step_by(2);
        let mut rows =
            Vec::from_iter(odd_indexes.map(|index| (get_order(index), format!("d:{index}"))));
        rows.sort();
        let expected_keys = rows.into_iter().skip(offset).take(10).map(|(_, key)| key);
        let response = fixture.search(&request).unwrap();
        assert_eq!(response.total_count, 20_000);
        assert_eq!(list_keys(&response), Vec::from_iter(expected_keys));
    }
}

/// The range has so many matches that the search asks the filter about single documents.
#[test]
fn filter_by_a_range_in_a_schema_of_vectors_only() {
    let mut fixture = create_line(66_000, Metric::L2);
    let definition = IndexDefinition {
        name: "vectors".into(),
        prefixes: Vec::new(),
        fields: vec![FieldDefinition {
            identifier: "v".into(),
            attribute: "v".into(),
            kind: FieldKind::Vector(create_vector_options(VectorAlgorithm::Graph, 2)),
            options: Default::default(),
        }],
        skips_initial_scan: false,
        options: Default::default(),
    };
    fixture.commit_writes([WriteCommand::CreateIndex(definition.into())]);
    fixture.finish_background_work();
    let filter = Filter::Not(create_range(4.0, None).into());
    let request = SearchRequest {
        index_name: "vectors".into(),
        ..create_knn_request(filter, &[0.0, 0.0], 2, Some(32))
    };
    assert_eq!(
        list_keys(&fixture.search(&request).unwrap()),
        ["d:1", "d:6"]
    );
}

/// The query parser accepts 64 levels.
#[test]
fn evaluate_deeply_nested_alternatives_on_a_small_stack() {
    let fixture = create_line(100, Metric::L2);
    let create_term = |number: i32| Filter::Numeric {
        attribute: "number".into(),
        lower: Bound::Included(number.into()),
        upper: Bound::Included(number.into()),
    };
    let filter = (-64..0).fold(create_term(-65), |filter, number| {
        Filter::Or(vec![filter, create_term(number)])
    });
    let knn_request = create_knn_request(filter.clone(), &[0.0, 0.0], 100, None);
    let search_keys = move || {
        let requests = [knn_request, create_request(filter)];
        requests.map(|request| fixture.search(&request).unwrap().total_count)
    };
    let thread = std::thread::Builder::new().stack_size(512 << 10);
    assert_eq!(thread.spawn(search_keys).unwrap().join().unwrap(), [65, 65]);
}
