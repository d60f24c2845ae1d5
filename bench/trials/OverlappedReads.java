import java.lang.foreign.*; import java.nio.*; import java.nio.channels.*; import java.nio.file.*; import java.util.function.*; import java.util.zip.*;
/** Copies or touches the next block in slices, between frames. The argument is a large file. */
public class OverlappedReads { static long sink; static final int F=3072, N=32, L=F*N;
 static void crc(byte[] b,int n){CRC32C c=new CRC32C(); c.update(b,0,n); sink+=c.getValue();}
 static void work(){ long x=sink,y=1,z=2; for(int i=0;i<300;i++){x=x*3+i; y^=x>>>3; z+=y<<1;} sink=x+y+z; }
 static MemorySegment m;
 static void touch(long at,int len,int stride){ long x=0; for(int o=0;o<len;o+=stride) x+=m.get(ValueLayout.JAVA_BYTE,at+o); junk+=x; } static long junk;
 public static void main(String[] a) throws Exception { FileChannel f=FileChannel.open(Path.of(a[0])); long size=f.size(); m=f.map(FileChannel.MapMode.READ_ONLY,0,size,Arena.ofShared());
 byte[] h=new byte[L+64];
 for(int r=0;r<3;r++){
  t("work",size,at->{for(int i=0;i<N;i++)work();});
  t("block",size,at->{MemorySegment.copy(m,ValueLayout.JAVA_BYTE,at,h,0,L); crc(h,L); for(int i=0;i<N;i++)work();});
  for(int st:new int[]{1,2,3,4,6,12}) t("copy"+st,size,at->{int P=L/st,c=F/st; for(int i=0;i<N;i++){ for(int s=0;s<st;s++)MemorySegment.copy(m,ValueLayout.JAVA_BYTE,at+s*P+i*c,h,s*P+i*c,c); work();} crc(h,L);});
  for(int stride:new int[]{64,128,256}) for(int st:new int[]{1,3,6,12}) t("touch"+st+"/"+stride,size,at->{int P=L/st,c=F/st; for(int i=0;i<N;i++){ for(int s=0;s<st;s++)touch(at+s*P+i*c,c,stride); work();} MemorySegment.copy(m,ValueLayout.JAVA_BYTE,at,h,0,L); crc(h,L);});
  System.out.println("\n");
 }}
 static void t(String n,long size,LongConsumer c){long s=System.nanoTime(); for(long at=3;at+L<=size;at+=L)c.accept(at); System.out.printf("%s %d | ",n,(System.nanoTime()-s)/1000000);}
}
