from trixel.v1 import common_pb2 as _common_pb2
from trixel.v1 import compaction_pb2 as _compaction_pb2
from trixel.v1 import datasets_pb2 as _datasets_pb2
from trixel.v1 import fetch_pb2 as _fetch_pb2
from trixel.v1 import ingest_pb2 as _ingest_pb2
from trixel.v1 import job_pb2 as _job_pb2
from trixel.v1 import map_pb2 as _map_pb2
from trixel.v1 import members_pb2 as _members_pb2
from trixel.v1 import model_pb2 as _model_pb2
from trixel.v1 import retention_pb2 as _retention_pb2
from trixel.v1 import status_pb2 as _status_pb2
from trixel.v1 import upgrade_pb2 as _upgrade_pb2
from google.protobuf import descriptor as _descriptor
from typing import ClassVar as _ClassVar
from trixel.v1.common_pb2 import Empty as Empty
from trixel.v1.common_pb2 import Progress as Progress
from trixel.v1.common_pb2 import Obstacle as Obstacle
from trixel.v1.common_pb2 import Committed as Committed
from trixel.v1.compaction_pb2 import CompactionSettings as CompactionSettings
from trixel.v1.compaction_pb2 import CompactionRequest as CompactionRequest
from trixel.v1.compaction_pb2 import CompactionState as CompactionState
from trixel.v1.compaction_pb2 import CompactionSource as CompactionSource
from trixel.v1.compaction_pb2 import BuildCompactedRequest as BuildCompactedRequest
from trixel.v1.datasets_pb2 import CreateRequest as CreateRequest
from trixel.v1.datasets_pb2 import AlterRequest as AlterRequest
from trixel.v1.datasets_pb2 import DropRequest as DropRequest
from trixel.v1.datasets_pb2 import DescribeRequest as DescribeRequest
from trixel.v1.datasets_pb2 import DatasetDescription as DatasetDescription
from trixel.v1.datasets_pb2 import DatasetList as DatasetList
from trixel.v1.fetch_pb2 import FetchRequest as FetchRequest
from trixel.v1.fetch_pb2 import ChunkSet as ChunkSet
from trixel.v1.fetch_pb2 import Chunking as Chunking
from trixel.v1.fetch_pb2 import ResultFrame as ResultFrame
from trixel.v1.ingest_pb2 import IngestRequest as IngestRequest
from trixel.v1.ingest_pb2 import IngestReply as IngestReply
from trixel.v1.ingest_pb2 import SlabSourceProto as SlabSourceProto
from trixel.v1.ingest_pb2 import Slab as Slab
from trixel.v1.job_pb2 import SubmitRequest as SubmitRequest
from trixel.v1.job_pb2 import Confirmation as Confirmation
from trixel.v1.job_pb2 import Explanation as Explanation
from trixel.v1.map_pb2 import TileSelectionProto as TileSelectionProto
from trixel.v1.map_pb2 import SplitSettingsProto as SplitSettingsProto
from trixel.v1.map_pb2 import SplittingRequest as SplittingRequest
from trixel.v1.map_pb2 import SplitShapeProto as SplitShapeProto
from trixel.v1.map_pb2 import TileLoadReport as TileLoadReport
from trixel.v1.map_pb2 import LoadRequest as LoadRequest
from trixel.v1.map_pb2 import NodeLoadReport as NodeLoadReport
from trixel.v1.map_pb2 import SplitEstimateRequest as SplitEstimateRequest
from trixel.v1.map_pb2 import SplitEstimateReply as SplitEstimateReply
from trixel.v1.map_pb2 import MapRequest as MapRequest
from trixel.v1.map_pb2 import MapReply as MapReply
from trixel.v1.map_pb2 import SplitRequest as SplitRequest
from trixel.v1.members_pb2 import MembersRequest as MembersRequest
from trixel.v1.members_pb2 import MemberList as MemberList
from trixel.v1.members_pb2 import RecoverRequest as RecoverRequest
from trixel.v1.members_pb2 import RecoverReply as RecoverReply
from trixel.v1.model_pb2 import TimeRangeProto as TimeRangeProto
from trixel.v1.model_pb2 import EdgesProto as EdgesProto
from trixel.v1.model_pb2 import HaloProto as HaloProto
from trixel.v1.model_pb2 import DatasetProto as DatasetProto
from trixel.v1.model_pb2 import DatasetMetadataProto as DatasetMetadataProto
from trixel.v1.model_pb2 import TileProto as TileProto
from trixel.v1.model_pb2 import TileSetProto as TileSetProto
from trixel.v1.model_pb2 import BatchIdProto as BatchIdProto
from trixel.v1.model_pb2 import CutProto as CutProto
from trixel.v1.model_pb2 import PieceKeyProto as PieceKeyProto
from trixel.v1.model_pb2 import Receipt as Receipt
from trixel.v1.model_pb2 import CompletenessProof as CompletenessProof
from trixel.v1.model_pb2 import OwnedTimesProto as OwnedTimesProto
from trixel.v1.model_pb2 import UnitExtentProto as UnitExtentProto
from trixel.v1.model_pb2 import BatchManifest as BatchManifest
from trixel.v1.model_pb2 import IngestManifest as IngestManifest
from trixel.v1.model_pb2 import DeleteRequest as DeleteRequest
from trixel.v1.model_pb2 import JobRecord as JobRecord
from trixel.v1.retention_pb2 import RetentionStatus as RetentionStatus
from trixel.v1.retention_pb2 import RetainRequest as RetainRequest
from trixel.v1.status_pb2 import Pong as Pong
from trixel.v1.status_pb2 import HealthRequest as HealthRequest
from trixel.v1.status_pb2 import NodeStatus as NodeStatus
from trixel.v1.status_pb2 import Risk as Risk
from trixel.v1.status_pb2 import FederationStatus as FederationStatus
from trixel.v1.status_pb2 import VectorLoopUse as VectorLoopUse
from trixel.v1.upgrade_pb2 import UpgradeRequest as UpgradeRequest
from trixel.v1.upgrade_pb2 import UpgradeStatus as UpgradeStatus
from trixel.v1.upgrade_pb2 import NodeRelease as NodeRelease

DESCRIPTOR: _descriptor.FileDescriptor
VECTOR_LOOP_USE_UNKNOWN: _status_pb2.VectorLoopUse
VECTOR_LOOP_USE_NOT_NEEDED_YET: _status_pb2.VectorLoopUse
VECTOR_LOOP_USE_WARMING_UP: _status_pb2.VectorLoopUse
VECTOR_LOOP_USE_IN_USE: _status_pb2.VectorLoopUse
VECTOR_LOOP_USE_PARTLY_IN_USE: _status_pb2.VectorLoopUse
VECTOR_LOOP_USE_UNAVAILABLE: _status_pb2.VectorLoopUse
VECTOR_LOOP_USE_OFF: _status_pb2.VectorLoopUse
