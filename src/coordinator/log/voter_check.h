#pragma once

#include <map>
#include <vector>

#include "coordinator/log/sequencer.h"

namespace quorra::coordinator {

// A change of voters cannot be taken back: once it is appended, nothing later is published without
// the new voters. And a machine that has lost its power seems to be up for seconds. So ranks are
// asked for a sign of life before each change.
class VoterCheck {
 public:
  VoterCheck(const LeaderContext& context, const RankSessions& sessions, const Sequencer& sequencer)
      : context_(context), sessions_(sessions), sequencer_(sequencer) {}

  // Whether these voters may be appointed now, in place of others. If not, ask again at each step.
  // Every `Constitute` that was submitted must have been appended.
  bool allows(const protocol::VoterSet& next);
  // Whether, since the last call, there is a new reason to have every rank report.
  bool wants_reports() { return std::exchange(wants_reports_, false); }

 private:
  // A sign of life is a report that was made after the first asking, and read after the last. The
  // time alone would not do, since a report may have waited for this process through a pause.
  struct Question {
    uint64_t after_sequence = 0;
    Time last_asked;
    Time last_wanted;
  };

  bool heard_since(const RankName& name, const Question& asked) const;
  bool is_safe_quorum_since(const protocol::VoterSet& voter_set, const Question& asked) const;

  const LeaderContext& context_;
  const RankSessions& sessions_;
  const Sequencer& sequencer_;
  std::map<std::vector<RankName>, Question> asked_;  // about each change that is wanted
  bool wants_reports_ = false;
};

}  // namespace quorra::coordinator
