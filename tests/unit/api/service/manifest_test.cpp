#include "api/service/manifest.h"

#include <gtest/gtest.h>
#include <zlib.h>

namespace quorra::api {
namespace {

TEST(Manifests, EachKeepsItsRunsAndItsDigestWhileLaterOnesGrow) {
  std::vector<RunId> runs;
  for (RunId run = 0; run < 9000; ++run) runs.push_back(run * 2654435761u);
  Manifests manifests;
  std::vector<Manifest> made;
  const std::vector<size_t> lengths = {0, 1, 1023, 1024, 1025, 5, 5000, 2048, 9000, 4097, 0};
  for (const size_t length : lengths) made.push_back(manifests.of(std::span(runs).first(length)));
  for (size_t i = 0; i < lengths.size(); ++i) {
    const std::vector<RunId> expected(runs.data(), runs.data() + lengths[i]);
    EXPECT_EQ(made[i].digest(),
              crc32_z(0, reinterpret_cast<const Bytef*>(runs.data()), sizeof(RunId) * lengths[i]));
    EXPECT_EQ(Json::parse(text_with_runs({{"epoch", 1}}, "manifest", made[i])),
              (Json{{"epoch", 1}, {"manifest", expected}}));
  }
}

}  // namespace
}  // namespace quorra::api
