<?xml version="1.0" encoding="UTF-8"?>
<!-- The messages on a gateway's binary port. docs/protocol/binary.md describes them. -->
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe" package="dev.novara.client.remote.codec"
                   id="3" version="2" byteOrder="littleEndian">
  <types>
    <!-- No message has a group or variable data, so blockLength also delimits it. -->
    <composite name="messageHeader">
      <type name="blockLength" primitiveType="uint16"/>
      <type name="templateId" primitiveType="uint16"/>
      <type name="schemaId" primitiveType="uint16"/>
      <type name="version" primitiveType="uint16"/>
    </composite>
    <type name="text" primitiveType="char" length="256" characterEncoding="ISO-8859-1"/>
    <type name="feedRecord" primitiveType="int64" length="8"/>
    <enum name="Flag" encodingType="uint8">
      <validValue name="FALSE">0</validValue>
      <validValue name="TRUE">1</validValue>
    </enum>
    <enum name="UnboundCause" encodingType="uint8">
      <validValue name="CHALLENGE">0</validValue>
      <validValue name="REQUESTED">1</validValue>
      <validValue name="NO_SEQUENCER">2</validValue>
      <validValue name="EPOCH_ENDED">3</validValue>
      <validValue name="LINK_LOST">4</validValue>
      <validValue name="REPLACED">5</validValue>
      <validValue name="FIRM_IN_USE">6</validValue>
      <validValue name="TIMED_OUT">7</validValue>
      <validValue name="EVENTS_LOST">8</validValue>
      <validValue name="NO_REPLICA">9</validValue>
    </enum>
  </types>

  <!-- From the client -->
  <sbe:message name="Logon" id="1">
    <field name="firm" id="1" type="uint16"/>
    <field name="password" id="2" type="text"/>
  </sbe:message>
  <sbe:message name="Bind" id="2">
    <field name="clientId" id="1" type="int64"/>
    <field name="challenge" id="2" type="int64"/>
    <field name="resumeStep" id="3" type="int64"/>
    <field name="disconnectTimeoutNanos" id="4" type="int64"/>
  </sbe:message>
  <sbe:message name="Request" id="3">
    <field name="clientOrderId" id="1" type="int64"/>
    <field name="targetOrderId" id="2" type="int64"/>
    <field name="price" id="3" type="int32"/>
    <field name="quantity" id="4" type="int32"/>
    <field name="slackNanos" id="5" type="int32"/>
    <field name="requestType" id="6" type="uint8"/>
    <field name="flags" id="7" type="uint8"/>
  </sbe:message>
  <sbe:message name="Unbind" id="4"/>
  <sbe:message name="OrderQuery" id="5">
    <field name="afterOrderId" id="1" type="int64"/>
    <field name="minStep" id="2" type="int64"/>
  </sbe:message>

  <!-- From both -->
  <sbe:message name="Heartbeat" id="6">
    <field name="disconnectTimeoutNanos" id="1" type="int64" sinceVersion="2"/>
  </sbe:message>

  <!-- From the gateway -->
  <sbe:message name="LoggedOn" id="20">
    <field name="clusterId" id="1" type="int64"/>
    <field name="finalityBoundNanos" id="2" type="int64"/>
  </sbe:message>
  <sbe:message name="Logout" id="21">
    <field name="isPermanent" id="1" type="Flag"/>
    <field name="reason" id="2" type="text"/>
  </sbe:message>
  <sbe:message name="Unbound" id="22">
    <field name="challenge" id="1" type="int64"/>
    <field name="cause" id="2" type="UnboundCause"/>
  </sbe:message>
  <sbe:message name="Epoch" id="23">
    <field name="firstStep" id="1" type="int64"/>
    <field name="historyIndex" id="2" type="int32"/>
    <field name="epoch" id="3" type="int32"/>
    <field name="randomId" id="4" type="int32"/>
  </sbe:message>
  <sbe:message name="ReplayedStep" id="24">
    <field name="stepRecord" id="1" type="feedRecord"/>
  </sbe:message>
  <sbe:message name="EventGap" id="25">
    <field name="firstStep" id="1" type="int64"/>
    <field name="lastStep" id="2" type="int64"/>
  </sbe:message>
  <sbe:message name="Bound" id="26">
    <field name="fenceStep" id="1" type="int64"/>
    <field name="epoch" id="2" type="int32"/>
  </sbe:message>
  <sbe:message name="Response" id="27">
    <field name="step" id="1" type="int64"/>
    <field name="detail" id="2" type="int64"/>
    <field name="resultCode" id="3" type="uint8"/>
  </sbe:message>
  <sbe:message name="Event" id="28">
    <field name="step" id="1" type="int64"/>
    <field name="clientOrderId" id="2" type="int64"/>
    <field name="price" id="3" type="int32"/>
    <field name="quantity" id="4" type="int32"/>
    <field name="epoch" id="5" type="int32"/>
    <field name="kind" id="6" type="uint8"/>
    <field name="side" id="7" type="uint8"/>
  </sbe:message>
  <sbe:message name="Finality" id="29">
    <field name="step" id="1" type="int64"/>
  </sbe:message>
  <sbe:message name="OpenOrder" id="30">
    <field name="clientOrderId" id="1" type="int64"/>
    <field name="price" id="2" type="int32"/>
    <field name="quantity" id="3" type="int32"/>
    <field name="side" id="4" type="uint8"/>
  </sbe:message>
  <sbe:message name="OrderQueryEnd" id="31">
    <field name="step" id="1" type="int64"/>
    <field name="lastOrderId" id="2" type="int64"/>
    <field name="hasMore" id="3" type="Flag"/>
  </sbe:message>
  <sbe:message name="ReplayedRejection" id="32">
    <field name="step" id="1" type="int64"/>
    <field name="tag" id="2" type="int64"/>
    <field name="epoch" id="3" type="int32"/>
    <field name="resultCode" id="4" type="uint8"/>
  </sbe:message>
</sbe:messageSchema>
