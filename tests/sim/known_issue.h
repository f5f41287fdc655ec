// Marks a scenario as expected to fail, while its bug is in docs/operating/known-issues.md.
#pragma once

#include <gmock/gmock.h>

#include "sim/checker.h"

namespace quorra::simulated {

// The test is skipped if the scenario breaks a promise with this symptom, and otherwise fails.
template <class Scenario>
void known_issue(const char* reason, const char* symptom, Scenario scenario) {
  try {
    scenario();
  } catch (const Violation& violation) {
    ASSERT_THAT(violation.what(), testing::HasSubstr(symptom));
    GTEST_SKIP() << "Known issue: " << reason << ". " << violation.what();
  }
  FAIL() << "This known issue no longer shows: " << reason;
}

}  // namespace quorra::simulated
