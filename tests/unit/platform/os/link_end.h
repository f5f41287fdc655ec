#pragma once

#include "platform/env/network.h"
#include "platform/os/frames.h"

namespace quorra::inline platform {

// One end of a link, and all that has happened to it.
struct End {
  explicit End(std::unique_ptr<Link> made) : link(std::move(made)) {
    link->start({[this](ByteView head, Buffer payload) {
                   frames.push_back({Bytes(head.begin(), head.end()), payload});
                 },
                 [this](const std::string& why) { closed += why; }, [this] { ++drained; }});
  }

  std::unique_ptr<Link> link;
  std::vector<Frame> frames;
  std::string closed;
  int drained = 0;
};

}  // namespace quorra::inline platform
