#include "protocol/wire/channel.h"

#include <gmock/gmock.h>

#include "protocol/wire/inbound_channels.h"
#include "simulated/node.h"

namespace quorra::protocol {
namespace {

class SmallFrames : public testing::Test {
 protected:
  SmallFrames() { fabric.frame_limits = {.head = 40, .payload = 100}; }

  static Bytes counting(size_t size) {
    Bytes bytes(size);
    for (size_t i = 0; i < size; ++i) bytes[i] = std::byte(i % 251);
    return bytes;
  }

  simulated::World world{1};
  simulated::Fabric fabric{world};
  simulated::Node sender{fabric, "sender"}, receiver{fabric, "receiver"};
  std::vector<std::pair<Bytes, Bytes>> arrived;  // each message, encoded, and its payload
  bool left = false;
  InboundChannels inbound{
      receiver,
      {[this](ChannelId, wire::Message& message, Buffer payload) {
         arrived.emplace_back(encode(message), Bytes(payload.view().begin(), payload.view().end()));
       },
       [this](ChannelId) { left = true; }}};
  Channel channel{sender.connect("receiver"), {[](auto&, auto) {}, [](auto&) {}}};
};

TEST_F(SmallFrames, CarryMessagesOfAnySizeWholeAndInOrderThoughSomeAreRepeated) {
  fabric.repeat_chance = 0.3;
  std::vector<std::pair<Bytes, Bytes>> sent;
  for (const size_t head : {0, 500}) {
    for (const size_t size : {0, 99, 100, 101, 187, 200, 5000}) {
      const wire::Message message = wire::SpeedTest{size, counting(head)};
      const Buffer all = Buffer::copy_of(counting(size));
      channel.send(message, {all.slice(0, size / 3), {}, all.slice(size / 3, size - size / 3)});
      sent.emplace_back(encode(message), counting(size));
    }
  }
  world.run_for(1s);
  arrived.erase(std::unique(arrived.begin(), arrived.end()), arrived.end());
  EXPECT_EQ(arrived, sent);
}

TEST_F(SmallFrames, AFragmentThatDoesNotFollowTheLastClosesTheChannel) {
  channel.send(wire::Fragment{0, 150, 160}, {Buffer::copy_of(counting(100))});
  channel.send(wire::Fragment{100, 150, 160}, {Buffer::copy_of(counting(100))});
  world.run_for(1s);
  EXPECT_TRUE(left);
  EXPECT_THAT(arrived, testing::IsEmpty());
}

}  // namespace
}  // namespace quorra::protocol
