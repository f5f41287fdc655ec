#include <fcntl.h>
#include <gmock/gmock.h>
#include <linux/filter.h>
#include <netinet/tcp.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include <boost/asio/io_context.hpp>
#include <list>
#include <random>

#include "platform/base/codec.h"
#include "platform/os/os_network.h"
#include "platform/os/tcp_link.h"
#include "unit/platform/os/harness.h"

// These tests see a kernel from before Linux 6.15, which has no TCP_RTO_MAX_MS.
extern "C" int setsockopt(int socket, int level, int name, const void* value,
                          socklen_t size) noexcept {
  constexpr int kTcpRtoMaxMs = 44, kUnknown = 9999;
  if (level == IPPROTO_TCP && name == kTcpRtoMaxMs) name = kUnknown;
  return static_cast<int>(syscall(SYS_setsockopt, socket, level, name, value, size));
}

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

// A peer that holds the secret, and takes each step when the test says.
struct Caller {
  Caller(std::unique_ptr<Socket> socket, Handshake handshake)
      : socket(std::move(socket)), handshake(std::move(handshake)) {}
  bool is_answered() const { return socket->unread_bytes() > 0; }

  std::unique_ptr<Socket> socket;
  Handshake handshake;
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

class RealNetwork : public testing::Test {
 protected:
  RealNetwork() { listen(); }

  void listen(const std::string& bound = "127.0.0.1:0", const std::string& host = {}) {
    server.emplace(loop, credentials, bound, host);
    server->listen([this](auto link) { accepted.emplace_back(std::move(link)); });
  }

  End& dial(const Credentials& as, const std::string& address) {
    return dialed.emplace_back(OsNetwork(loop, as).connect(address));
  }
  End& dial() { return dial(credentials, server->address()); }

  std::string refusal(const Credentials& as, const std::string& address) {
    const End& end = dial(as, address);
    EXPECT_TRUE(run_until(loop, [&] { return !end.closed.empty(); }));
    return end.closed;
  }

  std::unique_ptr<Socket> raw_socket() {
    const HostPort bound{"127.0.0.1", HostPort::parse(server->address()).port};
    std::unique_ptr<Socket> socket;
    const auto dialing =
        Socket::dial(loop, bound.text(), [&](auto made, auto) { socket = std::move(made); });
    EXPECT_TRUE(run_until(loop, [&] { return socket != nullptr; }));
    return socket;
  }

  // Passes bytes both ways between a new link and the server, as an intruder might. The relay may
  // be at the address that the server publishes, like a router that translates addresses.
  End& dial_through_relay(bool at_published_address = true) {
    HostPort address{"127.0.0.2"};
    const Descriptor door = bind_socket(address);
    ::listen(door.get(), 1);
    if (at_published_address) listen(HostPort{"127.0.0.1", address.port}.text(), address.host);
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
    Handshake handshake(LinkKey(credentials), Handshake::Side::kDialer, server->address());
    EXPECT_TRUE(run_until(loop, [&] {
      handshake.filled(near->read_into(handshake.gap()));
      near->write_from(handshake.take_output());
      return handshake.gap().empty();
    }));
    tls.emplace(*near, handshake.session_key(), true);
    const size_t before = accepted.size();
    EXPECT_TRUE(run_until(loop, [&] { return tls->open() && accepted.size() > before; }));
    return *tls;
  }

  // Callers that have proved themselves, and asked for a key exchange, all since the server last
  // ran. The last is a node, like a rank that calls a new leader.
  // They take each step together: one by one, on a busy machine, they would outlast the 10 s that a
  // link has to open.
  std::list<Caller> crowd_and_then_a_node(size_t clients) {
    std::list<Caller> callers;
    std::vector<std::shared_ptr<void>> dialings;
    const auto greet = [&](std::unique_ptr<Socket> socket, const std::string& problem) {
      if (!socket) throw NetworkError(problem);
      LinkKey key(credentials);
      key.is_node = callers.size() == clients;
      Caller& caller = callers.emplace_back(
          std::move(socket), Handshake(key, Handshake::Side::kDialer, server->address()));
      caller.socket->write_from(caller.handshake.take_output());
    };
    while (dialings.size() <= clients)
      dialings.push_back(Socket::dial(loop, server->address(), greet));
    const auto is_greeted = [](Caller& caller) {
      Handshake& handshake = caller.handshake;
      if (!handshake.gap().empty()) handshake.filled(caller.socket->read_into(handshake.gap()));
      return handshake.gap().empty();
    };
    EXPECT_TRUE(run_until(loop, [&] {
      return std::cmp_greater(std::ranges::count_if(callers, is_greeted), clients);
    }));
    for (Caller& caller : callers) {
      caller.socket->write_from(caller.handshake.take_output());
      TlsStream(*caller.socket, caller.handshake.session_key(), true).open();
    }
    return callers;
  }

  void expect_service() {
    const size_t before = accepted.size();
    dial().link->send(Bytes(3), {});
    EXPECT_TRUE(run_until(
        loop, [&] { return accepted.size() > before && accepted.back().frames.size() == 1; }));
  }

  const Credentials credentials{"study", "secret"};
  OsLoop loop;
  std::optional<OsNetwork> server;
  std::list<End> accepted, dialed;
  std::unique_ptr<Socket> near, far;
  std::optional<TlsStream> tls;
  std::optional<Ticker> relay;
  std::string overheard;
  bool tamper = false;
};

TEST_F(RealNetwork, CarriesFramesOfAnyShapeInOrder) {
  End& end = dial();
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

TEST_F(RealNetwork, CarriesTheWholeLedgerOfTheLongestStudy) {
  constexpr size_t kBytes = 490'000 * 200;  // runs, and the entries of each
  dial().link->send(Bytes(kBytes), {});
  ASSERT_TRUE(
      run_until(loop, [&] { return !accepted.empty() && !accepted.front().frames.empty(); }));
  const auto& [head, payload] = accepted.front().frames[0];
  EXPECT_EQ(head.size(), kBytes);
}

TEST_F(RealNetwork, DeliversWhatWasWrittenBeforeAClose) {
  End& end = dial();
  end.link->send(Bytes(5), {});
  ASSERT_TRUE(run_until(loop, [&] { return !accepted.empty() && end.drained; }));
  end.link->start({.on_drained = [&] { end.link.reset(); }});
  end.link->send(Bytes(5), {});
  ASSERT_TRUE(run_until(loop, [&] { return !accepted.front().closed.empty(); }));
  EXPECT_EQ(accepted.front().frames.size(), 2);
  EXPECT_EQ(accepted.front().closed, "closed by the peer");
}

TEST_F(RealNetwork, ALinkDestroyedInItsHandlerHearsNoMore) {
  listen("127.0.0.1:0", "localhost");
  auto link = server->connect(server->address());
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

TEST_F(RealNetwork, SaysWhyItCannotOpen) {
  const auto refused = [](auto why) {
    return AllOf(StartsWith(kHandshakeRefused), HasSubstr(why));
  };
  const std::string address = server->address();
  EXPECT_THAT(refusal({"study", "guess"}, address), refused("different secret"));
  EXPECT_THAT(refusal({"other", "secret"}, address), refused("another study"));
  EXPECT_THAT(refusal(credentials, "nonsense"), HasSubstr("host:port"));
  EXPECT_THROW(OsNetwork(loop, credentials, address), UserError);
  server.reset();
  EXPECT_THAT(refusal(credentials, address), HasSubstr("cannot connect"));
  EXPECT_TRUE(accepted.empty());
}

TEST_F(RealNetwork, ARelayCanNeitherReadNorAlter) {
  End& end = dial_through_relay();
  end.link->send(encode(std::string("confidential")), {});
  ASSERT_TRUE(run_until(loop, [&] { return !accepted.empty() && accepted.back().frames.size(); }));
  tamper = true;
  end.link->send(Bytes(9), {});
  ASSERT_TRUE(run_until(loop, [&] { return !accepted.back().closed.empty(); }));
  EXPECT_EQ(accepted.back().frames.size(), 1);
  EXPECT_THAT(overheard, testing::Not(HasSubstr("confidential")));
}

TEST_F(RealNetwork, ARelayCannotMakeOneNodePassForAnother) {
  const End& end = dial_through_relay(false);
  ASSERT_TRUE(run_until(loop, [&] { return !end.closed.empty(); }));
  EXPECT_THAT(end.closed, AllOf(StartsWith(kHandshakeRefused), HasSubstr("another address")));
  EXPECT_TRUE(accepted.empty());
}

TEST_F(RealNetwork, ANamedNodeLeavesItsPortFreeOnNoOtherAddressOfTheName) {
  const auto is_free = [](const std::string& host, uint16_t port) {
    const Endpoint endpoint = resolve({host, port}).at(0);
    const Descriptor socket = open_socket(endpoint);
    const int on = 1;
    setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
    return bind(socket.get(), &endpoint.any, endpoint.size()) == 0;
  };
  for (const std::string bound : {"localhost", "0.0.0.0", "127.0.0.2"}) {
    listen(bound + ":0", "localhost");
    const uint16_t port = HostPort::parse(server->address()).port;
    EXPECT_FALSE(is_free("127.0.0.1", port) || is_free("::1", port)) << bound;
  }
}

TEST_F(RealNetwork, AnOversizedFrameClosesOnlyItsLink) {
  Stream& stream = insider();
  stream.write_from(encode(UINT64_MAX));
  stream.flush();
  ASSERT_TRUE(run_until(loop, [&] { return !accepted.back().closed.empty(); }));
  EXPECT_THAT(accepted.back().closed, HasSubstr("oversized"));
  expect_service();
}

TEST_F(RealNetwork, ATrickleOfPayloadCountsAsBeingHeard) {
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

TEST_F(RealNetwork, ALinkWhosePacketsAreLostIsGivenUpThoughItsPeerIsHeard) {
  End& end = dial();
  end.link->send(Bytes(1), {});
  ASSERT_TRUE(run_until(loop, [&] { return !accepted.empty() && accepted.back().frames.size(); }));
  sock_filter drop_if_long[] = {BPF_STMT(BPF_LD | BPF_W | BPF_LEN, 0),
                                BPF_JUMP(BPF_JMP | BPF_JGT | BPF_K, 1400, 0, 1),
                                BPF_STMT(BPF_RET | BPF_K, 0), BPF_STMT(BPF_RET | BPF_K, ~0u)};
  const sock_fprog filter{std::size(drop_if_long), drop_if_long};
  for (const int socket : loop.sockets())
    ASSERT_EQ(setsockopt(socket, SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter), 0);

  end.link->send(Bytes(100'000), {});
  const Ticker heartbeat(loop, 1s, [&] { accepted.back().link->send(Bytes(1), {}); });
  EXPECT_TRUE(run_until(
      loop, [&] { return !end.closed.empty(); }, 40s));
  EXPECT_THAT(end.frames, testing::Not(testing::IsEmpty()));
}

TEST_F(RealNetwork, StrangersAreFewAndCannotKeepMembersOut) {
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

TEST_F(RealNetwork, ANodeDoesNotWaitForTheKeyExchangesOfACrowd) {
  const Time began = loop.now();
  const std::list<Caller> callers = crowd_and_then_a_node(200);
  while (!callers.back().is_answered()) loop.context().run_one();
  EXPECT_LT(std::ranges::count_if(callers, &Caller::is_answered), 100);

  // A link has 10 s to open, and a busy machine may take that long to make the crowd.
  const auto is_dealt_with = [&](const Caller& caller) {
    return caller.is_answered() || caller.socket->peer_has_closed();
  };
  ASSERT_TRUE(run_until(loop, [&] { return std::ranges::all_of(callers, is_dealt_with); }));
  EXPECT_TRUE(std::ranges::all_of(callers, &Caller::is_answered) || loop.now() - began >= 10s);
  const std::list<Caller> few = crowd_and_then_a_node(KeyExchanges::kMostPerTurn + 1);
  EXPECT_TRUE(run_until(loop, [&] { return std::ranges::all_of(few, &Caller::is_answered); }));
}

TEST_F(RealNetwork, AnOpenLinkDoesNotWaitForTheKeyExchangesOfACrowd) {
  Stream& member = insider();
  const std::list<Caller> callers = crowd_and_then_a_node(200);
  const std::array<uint32_t, 2> empty_frame{};
  member.write_from(std::as_bytes(std::span(empty_frame)));
  member.flush();
  while (accepted.front().frames.empty()) loop.context().run_one();
  EXPECT_LT(std::ranges::count_if(callers, &Caller::is_answered), 100);
}

TEST_F(RealNetwork, SurvivesRunningOutOfDescriptors) {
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

TEST_F(RealNetwork, NoDescriptorSurvivesAnExec) {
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
