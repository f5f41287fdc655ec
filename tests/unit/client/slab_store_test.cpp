#include "client/slab_store.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <cstring>

#include "platform/os/descriptor.h"

namespace quorra::client {
namespace {

// Lends the end of a run's last slab to a pipe, ends the run, plays another, and reads the pipe.
std::string read_after_next_run(uint64_t cells, bool counted) {
  study::Layout layout{.places = {{.cells = cells}}, .fields = {{.steps = 3}}};
  layout.cut_into_shards(1);
  int ends[2];
  EXPECT_EQ(pipe(ends), 0);
  const Descriptor out(ends[0]), in(ends[1]);
  std::string lent(4, ' ');
  for (const char run : {'a', 'b'}) {
    SlabStore store(layout, {0, layout.shards()}, std::nullopt);
    Buffer slab;
    for (uint32_t step = 0; step < layout.slabs(); ++step) {
      slab = store.take(cells * sizeof(float));
      std::memset(slab.data(), run, slab.size());
    }
    const iovec tail{slab.data() + slab.size() - lent.size(), lent.size()};
    EXPECT_EQ(run == 'a' ? vmsplice(in.get(), &tail, 1, 0) : read(out.get(), lent.data(), 4), 4);
    if (counted) store.allow_reuse();
  }
  return lent;
}

TEST(SlabStore, ALaterRunCannotChangeWhatAnUnsettledAttemptIsStillSending) {
  for (const uint64_t cells : {16'385, 250'001, 3'000'001}) {
    EXPECT_EQ(read_after_next_run(cells, false), "aaaa") << cells;
  }
}

TEST(SlabStore, ALaterRunReusesTheMemoryOfOneThatWasCounted) {
  EXPECT_EQ(read_after_next_run(250'001, true), "bbbb");
}

}  // namespace
}  // namespace quorra::client
