//! Decides which writes of the next batch the primary plans. No I/O.

use std::path::Path;
use vecgraft_model::CommandError;

pub(super) const REFUSAL_SUFFIX: &str = "; the write was not applied";

#[derive(Debug, PartialEq)]
pub(super) enum Admission {
    Everything,
    /// Only deletes, and the background work that frees space.
    NoGrowth(CommandError),
    Nothing(CommandError),
}

#[derive(Default)]
pub(super) struct Resources {
    pub is_disk_full: bool,
    /// Only the space that is reserved for deletes is left.
    pub is_disk_low: bool,
    pub quorum_error: Option<CommandError>,
    /// Why memory or the vector files cannot grow.
    pub shortage: Option<String>,
}

impl Resources {
    pub fn decide_admission(self, directory: &Path) -> Admission {
        let refuse = |reason| CommandError::OutOfMemory(format!("{reason}{REFUSAL_SUFFIX}"));
        let refuse_for_disk = || {
            refuse(format!(
                "the disk that holds {} is full",
                directory.display()
            ))
        };
        match (self.quorum_error, self.shortage) {
            _ if self.is_disk_full => Admission::Nothing(refuse_for_disk()),
            (Some(error), _) => Admission::Nothing(error),
            _ if self.is_disk_low => Admission::NoGrowth(refuse_for_disk()),
            (_, Some(reason)) => Admission::NoGrowth(refuse(reason)),
            (None, None) => Admission::Everything,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_error(reason: &str) -> CommandError {
        CommandError::OutOfMemory(format!("{reason}; the write was not applied"))
    }

    fn decide_admission(resources: Resources) -> Admission {
        resources.decide_admission(Path::new("data"))
    }

    #[test]
    fn admit_everything_while_nothing_is_short() {
        assert_eq!(
            decide_admission(Resources::default()),
            Admission::Everything
        );
    }

    #[test]
    fn admit_deletes_while_memory_or_disk_is_low() {
        let low_memory = Resources {
            shortage: Some("low memory".into()),
            ..Resources::default()
        };
        assert_eq!(
            decide_admission(low_memory),
            Admission::NoGrowth(create_error("low memory"))
        );
        let low_disk = Resources {
            is_disk_low: true,
            ..Resources::default()
        };
        let expected = Admission::NoGrowth(create_error("the disk that holds data is full"));
        assert_eq!(decide_admission(low_disk), expected);
    }

    #[test]
    fn refuse_deletes_too_without_a_quorum_or_with_a_full_disk() {
        let error = CommandError::NoReplicas("no quorum".into());
        let create_resources = |is_disk_full| Resources {
            is_disk_full,
            is_disk_low: true,
            quorum_error: Some(error.clone()),
            shortage: Some("low memory".into()),
        };
        assert_eq!(
            decide_admission(create_resources(false)),
            Admission::Nothing(error.clone())
        );
        let expected = Admission::Nothing(create_error("the disk that holds data is full"));
        assert_eq!(decide_admission(create_resources(true)), expected);
    }
}
