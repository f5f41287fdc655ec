#include "synthetic/thread_group.h"

#include <pthread.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <thread>

namespace quorra::synthetic {
namespace {

// What one rank shows the others during a collective.
struct Post {
  std::array<int64_t, 8> values;
  const char* bytes;
  const quorra_extent* extents;
};

struct Shared {
  explicit Shared(int size) : posts{std::vector<Post>(size), std::vector<Post>(size)} {
    pthread_barrier_init(&barrier, nullptr, size);
  }
  ~Shared() { pthread_barrier_destroy(&barrier); }

  // Not std::barrier, whose waiters share a few futexes across the process and wake each other.
  pthread_barrier_t barrier;
  // Used in turn, so that a rank may post again while slower ones still read its last post.
  std::array<std::vector<Post>, 2> posts;
};

class Member {
 public:
  Member(Shared& shared, int rank) : shared_(shared), rank_(rank) {}

  void barrier() { pthread_barrier_wait(&shared_.barrier); }

  static int minimum(void* context, int64_t* values, size_t count, double /*timeout_s*/) {
    Post mine{};
    std::copy_n(values, count, mine.values.begin());
    for (const Post& post : static_cast<Member*>(context)->gather(mine)) {
      for (size_t i = 0; i < count; ++i) values[i] = std::min(values[i], post.values[i]);
    }
    return 0;
  }

  static int broadcast(void* context, void* bytes, size_t size, int root) {
    Member& self = *static_cast<Member*>(context);
    const char* source = self.gather({.bytes = static_cast<char*>(bytes)})[root].bytes;
    if (self.rank_ != root) std::copy_n(source, size, static_cast<char*>(bytes));
    self.barrier();
    return 0;
  }

  static int exchange(void* context, const void* out, const quorra_extent* out_extents, void* in,
                      const quorra_extent* in_extents) {
    Member& self = *static_cast<Member*>(context);
    const auto& posts =
        self.gather({.bytes = static_cast<const char*>(out), .extents = out_extents});
    for (size_t from = 0; from < posts.size(); ++from) {
      std::copy_n(posts[from].bytes + posts[from].extents[self.rank_].offset, in_extents[from].size,
                  static_cast<char*>(in) + in_extents[from].offset);
    }
    self.barrier();
    return 0;
  }

 private:
  const std::vector<Post>& gather(const Post& mine) {
    std::vector<Post>& posts = shared_.posts[turn_++ % 2];
    posts[rank_] = mine;
    barrier();
    return posts;
  }

  Shared& shared_;
  int rank_;
  size_t turn_ = 0;
};

}  // namespace

void run_as_threads(int size, const std::function<void(Rank rank)>& body) {
  Shared shared(size);
  const auto be_rank = [&](int rank) {
    Member member(shared, rank);
    body({{rank, size, &member, Member::minimum, Member::broadcast, Member::exchange, nullptr},
          [&] { member.barrier(); }});
  };
  std::vector<std::jthread> others;
  for (int rank = 1; rank < size; ++rank) others.emplace_back(be_rank, rank);
  be_rank(0);
}

}  // namespace quorra::synthetic
