#include "launcher/core_time.h"

#include <gmock/gmock.h>

namespace quorra::launcher {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

TEST(CoreTime, AFedSolverComputesBeforeItAttaches) {
  for (const bool is_fed : {false, true}) {
    CoreTime time;
    time.add_counted(100s,
                     CoreTime::Finish{{.attached_ms = 10'000, .in_calls_ms = 5'000}, 100s, is_fed});
    EXPECT_THAT(time.describe(), HasSubstr(is_fed ? "spent 95.0%" : "spent 5.0%"));
  }
}

}  // namespace
}  // namespace quorra::launcher
