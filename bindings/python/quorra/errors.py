"""What can go wrong. Each message gives the fact, the consequence and the remedy."""


class QuorraError(RuntimeError):
    """The base of all of Quorra's errors."""


class BadInput(QuorraError, ValueError):
    """A mistake in the solver's calls or values. The attempt will never count."""


class Refused(QuorraError):
    """The study refused this attempt, or gave it up. It will never count."""


class Abandoned(QuorraError):
    """A rank of the run gave the attempt up. It will never count."""


class OutcomeUnknown(QuorraError):
    """The study did not answer in time. Its manifest says whether the run counts."""


class Unavailable(QuorraError):
    """The study could not answer a read in time. Nothing is wrong with the request: try again."""


class Expired(QuorraError):
    """The dataset's epoch is no longer kept, or an edit has changed its maps. Open it again."""


class RunsFailed(QuorraError):
    """Some runs of `Study.map` did not count. `errors` has the last exception of each, by id."""

    errors: dict[int, BaseException]
