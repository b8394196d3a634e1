//! Plants a wrong answer for each kind of request of the marketplace workload.

use super::test_scenario::{PRIMARY, REPLICA, Scenario};
use super::*;
use crate::client::resp::ReplyBuffer;
use crate::dataset::filter::Filter;
use crate::dataset::marketplace::{QueryClass, QueryKind};
use crate::history::{Change, Search};
use crate::workload::schema::{CONTENT_FIELDS, encode_put, parse_content};

/// Returns a scenario, and for each K and kind the correct answer with the most hits.
fn create_scenario() -> (Scenario, BTreeMap<(u32, QueryKind), Search>) {
    let mut scenario = Scenario::new();
    scenario.history.queries.convert_to_marketplace(1);
    let create_search = |query_index| scenario.create_marketplace_search(query_index, 0);
    let mut searches = Vec::from_iter((0..500).map(create_search));
    searches.sort_by_key(|search| search.hits.len());
    let create_entry = |search: Search| {
        let class = scenario.history.queries.classes[search.query_index as usize];
        ((class.neighbor_count, class.kind), search)
    };
    let searches = BTreeMap::from_iter(searches.into_iter().map(create_entry));
    assert_eq!(searches.len(), 12);
    (scenario, searches)
}

#[track_caller]
fn assert_search_violations(scenario: &mut Scenario, search: Search, expected: &[Promise]) {
    scenario.history.events.clear();
    scenario.push_search(REPLICA, search);
    scenario.assert_violations(expected);
}

#[test]
fn detect_a_wrong_field_score_or_hit_count_in_each_class() {
    let defects: [fn(&mut Search); 3] = [
        |search| search.indexed_fields.last_mut().unwrap().price += 1,
        |search| search.indexed_fields.last_mut().unwrap().brand += 1,
        |search| search.hits.last_mut().unwrap().score += 0.01,
    ];
    let (mut scenario, searches) = create_scenario();
    for mut search in searches.into_values() {
        assert_search_violations(&mut scenario, search.clone(), &[]);
        for plant_defect in defects {
            let mut search = search.clone();
            plant_defect(&mut search);
            assert_search_violations(&mut scenario, search, &[Promise::P3]);
        }
        search.hits.pop();
        assert_search_violations(&mut scenario, search, &[Promise::P5]);
    }
}

#[test]
fn detect_a_hit_outside_the_filter_in_each_filtered_class() {
    let (mut scenario, searches) = create_scenario();
    for search in searches
        .into_values()
        .filter(|search| search.filter != Filter::All)
    {
        let query_index = search.query_index as usize;
        let class = scenario.history.queries.classes[query_index];
        scenario.history.queries.classes[query_index].kind = QueryKind::Unfiltered;
        let mut unfiltered_search = scenario.create_marketplace_search(search.query_index, 0);
        scenario.history.queries.classes[query_index] = class;
        unfiltered_search.filter = search.filter;
        assert_search_violations(&mut scenario, unfiltered_search, &[Promise::P3]);
    }
}

#[test]
fn report_low_recall_only_for_the_class_that_misses_neighbors() {
    let (mut scenario, searches) = create_scenario();
    for defective_class in searches.keys() {
        scenario.history.events.clear();
        for (class, search) in &searches {
            let skipped_count = usize::from(class == defective_class);
            let search = scenario.create_marketplace_search(search.query_index, skipped_count);
            scenario.push_search(REPLICA, search);
        }
        let report = check_history(&scenario.history, CheckOptions::default()).unwrap();
        assert_eq!(report.class_recalls.len(), searches.len());
        for class in report.class_recalls {
            let is_defective = (class.neighbor_count, class.kind) == *defective_class;
            assert_eq!(class.recall < Some(1.0), is_defective, "{class:?}");
        }
    }
}

#[test]
fn detect_low_recall_at_100_neighbors_and_in_one_class() {
    let is_large = |class: QueryClass| class.neighbor_count == 100;
    let is_opposed =
        |class: QueryClass| (class.neighbor_count, class.kind) == (10, QueryKind::Opposed);
    let cases = [
        (is_large as fn(_) -> _, 3, &[][..]),
        (is_large, 20, &[Promise::P5]),
        (is_opposed, 3, &[Promise::P5]),
    ];
    for (is_defective, miss_count, expected) in cases {
        let (mut scenario, _) = create_scenario();
        for query_index in 0..500 {
            let class = scenario.history.queries.classes[query_index as usize];
            let mut search = scenario.create_marketplace_search(query_index, 0);
            if is_defective(class) {
                let later_search = scenario.create_marketplace_search(query_index, miss_count);
                if later_search.hits.len() == search.hits.len() {
                    search = later_search;
                }
            }
            scenario.push_search(PRIMARY, search);
        }
        scenario.assert_violations(expected);
    }
}

#[test]
fn detect_a_hit_with_the_price_from_before_an_update() {
    for change in [
        Change::SetPrice { price: 1 },
        Change::SetPriceAndStock { price: 1, stock: 2 },
    ] {
        let (mut scenario, searches) = create_scenario();
        let search = searches[&(100, QueryKind::Unfiltered)].clone();
        scenario.write_key(search.hits[99].key, change);
        scenario.push_search(
            REPLICA,
            scenario.create_marketplace_search(search.query_index, 0),
        );
        scenario.assert_violations(&[]);
        scenario.push_search(REPLICA, search);
        scenario.assert_violations(&[Promise::P3]);
    }
}

#[test]
fn detect_an_update_of_two_fields_that_changes_only_one() {
    for (price, stock, expected) in [
        (3, 4, &[][..]),
        (3, 2, &[Promise::P1]),
        (1, 4, &[Promise::P1]),
    ] {
        let mut scenario = Scenario::new();
        scenario.write_key(7, Change::SetPriceAndStock { price: 1, stock: 2 });
        scenario.write_key(7, Change::SetPriceAndStock { price: 3, stock: 4 });
        (scenario.documents[7].price, scenario.documents[7].stock) = (price, stock);
        scenario.audit_node(PRIMARY);
        scenario.assert_violations(expected);
    }
}

#[test]
fn detect_a_read_with_a_truncated_or_absent_payload() {
    for (byte_count, expected) in [(64, &[][..]), (63, &[Promise::P3]), (0, &[Promise::P3])] {
        let mut scenario = Scenario::new();
        let (mut command, mut buffer) = (Vec::new(), ReplyBuffer::default());
        encode_put(
            &mut command,
            &[],
            &scenario.dataset,
            7,
            7,
            &scenario.get_vector(7),
        );
        buffer.fill_from(&command[..]).unwrap();
        let arguments = buffer.pop_reply().unwrap().unwrap();
        let mut values = CONTENT_FIELDS.map(|name| {
            arguments
                .find_entry(str::from_utf8(name).ok()?)
                .ok()?
                .get_bytes()
                .ok()
        });
        let [.., payload] = &mut values;
        *payload = Some(&payload.unwrap()[..byte_count]);
        if let EventKind::Read { content, .. } = scenario.read_key(REPLICA, 7) {
            *content = parse_content(values).unwrap();
        }
        scenario.assert_violations(expected);
    }
}
