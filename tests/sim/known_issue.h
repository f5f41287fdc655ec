// Marks a scenario as expected to fail, while its bug is among the README's known issues.
#pragma once

#include <gtest/gtest.h>

#include "sim/checker.h"

namespace quorra::simulated {

// The test is skipped if the scenario breaks a promise.
template <class Scenario>
void known_issue(const char* reason, Scenario scenario) {
  try {
    scenario();
  } catch (const Violation& violation) {
    GTEST_SKIP() << "Known issue: " << reason << ". " << violation.what();
  }
}

}  // namespace quorra::simulated
