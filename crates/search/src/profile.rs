//! Records what a read does, for `FT.PROFILE`.
//!
//! The record belongs to the thread, on which a profiled read runs from its start to its end.

use std::cell::RefCell;
use std::time::Instant;
use vecgraft_model::{Reply, SearchProfile};

thread_local! {
    static PROFILE: RefCell<Option<SearchProfile>> = const { RefCell::new(None) };
}

/// Wraps the reply of `read` in its profile, whose node the server fills in.
pub(crate) fn profile_read<Error>(
    read: impl FnOnce() -> Result<Reply, Error>,
) -> Result<Reply, Error> {
    PROFILE.set(Some(SearchProfile::default()));
    let start_time = Instant::now();
    let result = read();
    let mut profile = PROFILE.take().unwrap_or_default();
    profile.duration = start_time.elapsed();
    Ok(Reply::Profile(Box::new((result?, profile))))
}

#[inline]
pub(crate) fn edit_profile(edit: impl FnOnce(&mut SearchProfile)) {
    PROFILE.with_borrow_mut(|profile| profile.as_mut().map(edit));
}

#[inline]
pub(crate) fn record_method(method: &'static str) {
    edit_profile(|profile| {
        if !profile.methods.contains(&method) {
            profile.methods.push(method);
        }
    });
}
