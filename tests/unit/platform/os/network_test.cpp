#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/resource.h>

#include <list>
#include <random>
#include <thread>

#include "platform/base/codec.h"
#include "platform/os/os_network.h"
#include "platform/os/signals_blocked.h"
#include "platform/os/tcp_link.h"
#include "unit/platform/os/harness.h"

namespace quorra::inline platform {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::StartsWith;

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

class DescriptorLimit {
 public:
  explicit DescriptorLimit(rlim_t most) {
    getrlimit(RLIMIT_NOFILE, &before_);
    const rlimit lower{most, before_.rlim_max};
    setrlimit(RLIMIT_NOFILE, &lower);
  }
  ~DescriptorLimit() { setrlimit(RLIMIT_NOFILE, &before_); }

 private:
  rlimit before_;
};

// The parameter is whether TLS is on.
class RealNetwork : public testing::TestWithParam<bool> {
 protected:
  RealNetwork() { listen(); }

  void listen() {
    server.emplace(loop, credentials, "127.0.0.1:0");
    server->listen([this](auto link) { accepted.emplace_back(std::move(link)); });
  }

  End& dial(const Credentials& as, const std::string& address) {
    return dialed.emplace_back(OsNetwork(loop, as).connect(address));
  }
  End& dial() { return dial(credentials, server->address()); }

  End& dial_to_lend() {
    OsNetwork network(loop, credentials);
    network.lend_payload();
    return dialed.emplace_back(network.connect(server->address()));
  }

  void expect_frames_of_any_shape_in_order(End& end);

  std::string refusal(const Credentials& as, const std::string& address) {
    const End& end = dial(as, address);
    EXPECT_TRUE(run_until(loop, [&] { return !end.closed.empty(); }));
    return end.closed;
  }

  std::unique_ptr<Socket> raw_socket() {
    std::unique_ptr<Socket> socket;
    const auto dialing =
        Socket::dial(loop, server->address(), [&](auto made, auto) { socket = std::move(made); });
    EXPECT_TRUE(run_until(loop, [&] { return socket != nullptr; }));
    return socket;
  }

  // Passes bytes both ways between a new link and the server, as an intruder might.
  End& dial_through_relay() {
    HostPort address{"127.0.0.1"};
    const Descriptor door = bind_socket(address);
    ::listen(door.get(), 1);
    End& end = dial(credentials, address.text());
    int number = -1;
    EXPECT_TRUE(run_until(loop, [&] {
      return (number = accept4(door.get(), nullptr, nullptr, SOCK_NONBLOCK)) >= 0;
    }));
    near = std::make_unique<Socket>(loop, Descriptor(number));
    far = raw_socket();
    relay.emplace(loop, 1ms, [this] {
      try {
        pass(*near, *far);
        pass(*far, *near);
      } catch (const NetworkError&) {
      }
    });
    return end;
  }

  void pass(Socket& from, Socket& to) {
    std::byte room[4096];
    const MutableBytes bytes(room, from.read_into(room));
    if (tamper && !bytes.empty()) bytes.back() ^= std::byte{1};
    overheard += text_of(bytes);
    to.write_from(bytes);
  }

  // A peer that holds the secret, but sends whatever bytes a test likes.
  Stream& insider() {
    near = raw_socket();
    RawEndpoint listener{};
    const Endpoint end = Endpoint::remote_end_of(near->number());
    listener[10] = listener[11] = std::byte{0xff};
    std::memcpy(&listener[12], &end.v4.sin_addr, 4);
    std::memcpy(&listener[16], &end.v4.sin_port, 2);
    Handshake handshake(LinkKey(credentials), Handshake::Side::kDialer, listener);
    EXPECT_TRUE(run_until(loop, [&] {
      handshake.filled(near->read_into(handshake.gap()));
      near->write_from(handshake.take_output());
      return handshake.gap().empty();
    }));
    if (GetParam()) tls.emplace(*near, handshake.session_key(), true);
    const size_t before = accepted.size();
    EXPECT_TRUE(run_until(loop, [&] { return (!tls || tls->open()) && accepted.size() > before; }));
    return tls ? static_cast<Stream&>(*tls) : *near;
  }

  void expect_service() {
    const size_t before = accepted.size();
    dial().link->send(Bytes(3), {});
    EXPECT_TRUE(run_until(
        loop, [&] { return accepted.size() > before && accepted.back().frames.size() == 1; }));
  }

  const Credentials credentials{"study", "secret", GetParam()};
  OsLoop loop;
  std::optional<OsNetwork> server;
  std::list<End> accepted, dialed;
  std::unique_ptr<Socket> near, far;
  std::optional<TlsStream> tls;
  std::optional<Ticker> relay;
  std::string overheard;
  bool tamper = false;
};

INSTANTIATE_TEST_SUITE_P(, RealNetwork, testing::Bool(),
                         [](auto info) { return info.param ? "Tls" : "Plain"; });

void RealNetwork::expect_frames_of_any_shape_in_order(End& end) {
  const Buffer noise = Buffer::allocate(8 << 20);
  fill_random(noise.writable());
  std::mt19937 random(1);
  const auto some = [&](int bits) {
    return noise.slice(random() % 999, random() % (1 << random() % bits));
  };
  std::vector<std::string> sent;
  for (int i = 0; i < 600; ++i) {
    const ByteView head = some(18).view();
    std::vector<Buffer> payload(i % 100 == 0 ? 2000 : random() % 3);
    std::string whole = std::to_string(head.size()) + std::string(text_of(head));
    for (Buffer& piece : payload) whole += text_of((piece = some(i % 100 == 0 ? 5 : 23)).view());
    sent.push_back(whole);
    end.link->send(Bytes(head.begin(), head.end()), payload);
    if (random() % 8 > 0 && i < 599) continue;
    // With nothing behind it, the last frame must still arrive.
    ASSERT_TRUE(run_until(
        loop, [&] { return !accepted.empty() && accepted.front().frames.size() == sent.size(); }));
  }
  for (size_t i = 0; const auto& [head, payload] : accepted.front().frames) {
    ASSERT_TRUE(sent[i++] == std::to_string(head.size()) + std::string(text_of(head)) +
                                 std::string(text_of(payload.view())));
  }
  EXPECT_EQ(end.link->queued_bytes(), 0);
  EXPECT_GT(end.drained, 0);
}

TEST_P(RealNetwork, CarriesFramesOfAnyShapeInOrder) { expect_frames_of_any_shape_in_order(dial()); }

TEST_P(RealNetwork, CarriesLentFramesOfAnyShapeInOrder) {
  const SignalsBlocked blocked;
  expect_frames_of_any_shape_in_order(dial_to_lend());
}

TEST_P(RealNetwork, WhatOneLinkCouldNotLendNeverReachesAnother) {
  std::jthread([this] {  // whose SIGPIPE, if any, ends with it
    sigset_t all;
    sigfillset(&all);
    pthread_sigmask(SIG_BLOCK, &all, nullptr);
    const Buffer noise = Buffer::allocate(32 << 20);
    fill_random(noise.writable());
    const End& broken = dial_to_lend();
    ASSERT_TRUE(run_until(loop, [&] { return !accepted.empty(); }));
    broken.link->send(Bytes(1), {noise});
    accepted.clear();
    ASSERT_TRUE(run_until(loop, [&] { return !broken.closed.empty(); }));

    for (int i = 0; i < 2; ++i) dial_to_lend().link->send(Bytes(1), {noise});
    const auto has_frame = [](const End& end) { return !end.frames.empty(); };
    ASSERT_TRUE(run_until(loop, [&] { return std::ranges::count_if(accepted, has_frame) == 2; }));
    for (const End& end : accepted) {
      EXPECT_TRUE(text_of(end.frames.front().payload.view()) == text_of(noise.view()));
    }
  });
}

TEST_P(RealNetwork, CarriesTheWholeLedgerOfTheLongestStudy) {
  constexpr size_t kBytes = 490'000 * 200;  // runs, and the entries of each
  dial().link->send(Bytes(kBytes), {});
  ASSERT_TRUE(
      run_until(loop, [&] { return !accepted.empty() && !accepted.front().frames.empty(); }));
  const auto& [head, payload] = accepted.front().frames[0];
  EXPECT_EQ(head.size(), kBytes);
}

TEST_P(RealNetwork, DeliversWhatWasWrittenBeforeAClose) {
  End& end = dial();
  end.link->send(Bytes(5), {});
  ASSERT_TRUE(run_until(loop, [&] { return !accepted.empty() && end.drained; }));
  end.link->start({.on_drained = [&] { end.link.reset(); }});
  end.link->send(Bytes(5), {});
  ASSERT_TRUE(run_until(loop, [&] { return !accepted.front().closed.empty(); }));
  EXPECT_EQ(accepted.front().frames.size(), 2);
  EXPECT_EQ(accepted.front().closed, "closed by the peer");
}

TEST_P(RealNetwork, ALinkDestroyedInItsHandlerHearsNoMore) {
  auto link =
      server->connect("localhost:" + std::to_string(HostPort::parse(server->address()).port));
  std::string heard;
  link->start({[&](ByteView head, Buffer) {
    link.reset();
    heard += text_of(head);
  }});
  ASSERT_TRUE(run_until(loop, [&] { return !accepted.empty(); }));
  for (char letter : {'a', 'b'}) accepted.front().link->send({std::byte(letter)}, {});
  accepted.front().link->send({}, {Buffer::allocate(32 << 20)});  // It will meet a closed socket.
  ASSERT_TRUE(run_until(loop, [&] { return !accepted.front().closed.empty(); }));
  EXPECT_EQ(heard, "a");
}

TEST_P(RealNetwork, SaysWhyItCannotOpen) {
  const auto refused = [](auto why) {
    return AllOf(StartsWith(kHandshakeRefused), HasSubstr(why));
  };
  const std::string address = server->address();
  EXPECT_THAT(refusal({"study", "guess", GetParam()}, address), refused("different secret"));
  EXPECT_THAT(refusal({"other", "secret", GetParam()}, address), refused("another study"));
  EXPECT_THAT(refusal({"study", "secret", !GetParam()}, address), refused("TLS"));
  EXPECT_THAT(refusal(credentials, "nonsense"), HasSubstr("host:port"));
  EXPECT_THROW(OsNetwork(loop, credentials, address), UserError);
  server.reset();
  EXPECT_THAT(refusal(credentials, address), HasSubstr("cannot connect"));
  EXPECT_TRUE(accepted.empty());
}

TEST_P(RealNetwork, ARelayCanNeitherReadNorAlter) {
  End& end = dial_through_relay();
  end.link->send(encode(std::string("confidential")), {});
  if (GetParam()) {
    ASSERT_TRUE(
        run_until(loop, [&] { return !accepted.empty() && accepted.back().frames.size(); }));
    tamper = true;
    end.link->send(Bytes(9), {});
    ASSERT_TRUE(run_until(loop, [&] { return !accepted.back().closed.empty(); }));
    EXPECT_EQ(accepted.back().frames.size(), 1);
  } else {
    ASSERT_TRUE(run_until(loop, [&] { return !end.closed.empty(); }));
    EXPECT_THAT(end.closed, HasSubstr("proxy"));
    EXPECT_TRUE(accepted.empty());
  }
  EXPECT_THAT(overheard, testing::Not(HasSubstr("confidential")));
}

TEST_P(RealNetwork, AnOversizedFrameClosesOnlyItsLink) {
  Stream& stream = insider();
  stream.write_from(encode(UINT64_MAX));
  stream.flush();
  ASSERT_TRUE(run_until(loop, [&] { return !accepted.back().closed.empty(); }));
  EXPECT_THAT(accepted.back().closed, HasSubstr("oversized"));
  expect_service();
}

TEST_P(RealNetwork, ATrickleOfPayloadCountsAsBeingHeard) {
  Stream& stream = insider();
  for (int i = 0; i < 4; ++i) {
    const Time before = accepted.back().link->last_heard();
    stream.write_from(encode(uint64_t{1} << 52));  // At first, it announces 1 MiB of payload.
    stream.flush();
    ASSERT_TRUE(run_until(loop, [&] { return accepted.back().link->last_heard() > before; }));
  }
  const Time last = accepted.back().link->last_heard();
  run_for(loop, 10ms);
  EXPECT_EQ(accepted.back().link->last_heard(), last);
}

TEST_P(RealNetwork, StrangersAreFewAndCannotKeepMembersOut) {
  {
    const DescriptorLimit limit(64);  // Room for 16 strangers.
    listen();
  }
  std::vector<std::unique_ptr<Socket>> strangers(64);
  for (auto& stranger : strangers) (stranger = raw_socket())->write_from(bytes_of("QUORRA"));
  expect_service();
  const auto held = std::ranges::count_if(strangers, [](const auto& stranger) {
    std::byte room[1];
    return recv(stranger->number(), room, 1, 0) < 0 && errno == EAGAIN;
  });
  EXPECT_LE(held, 16);
  EXPECT_EQ(accepted.size(), 1);
}

TEST_P(RealNetwork, SurvivesRunningOutOfDescriptors) {
#ifdef __SANITIZE_ADDRESS__
  GTEST_SKIP() << "the sanitizers need spare descriptors of their own";
#endif
  const DescriptorLimit limit(64);
  std::vector<Descriptor> hoard;
  while (hoard.emplace_back(open("/dev/null", O_RDONLY))) {
  }
  EXPECT_THAT(refusal(credentials, server->address()), HasSubstr("Too many open files"));
  hoard.erase(hoard.begin());
  dial();
  run_for(loop, 100ms);
  EXPECT_TRUE(accepted.empty());
  hoard.clear();
  EXPECT_TRUE(run_until(loop, [&] { return !accepted.empty(); }));
}

TEST_P(RealNetwork, NoDescriptorSurvivesAnExec) {
  const auto inheritable = [] {
    int count = 0;
    for (int number = 0; number < 256; ++number) count += fcntl(number, F_GETFD) == 0;
    return count;
  };
  const int before = inheritable();
  const OsLoop another;
  listen();
  expect_service();
  EXPECT_EQ(inheritable(), before);
}

}  // namespace
}  // namespace quorra::inline platform
